#include "bench/rank.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>
#include <ctime>
#include <future>

#include "bench/checkpoint_directory.h"
#include "bench/data_generator.h"

namespace stripeflow {
namespace {

TimePoint GetTime() { return std::chrono::steady_clock::now(); }

std::uint64_t GetCpuTimeNs() {
  timespec time{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return (std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec)).count();
}

// Readers take the data of the rank half the job away, which ran on another host if there are two.
std::uint32_t GetDataRank(const RankTask& task) {
  const std::uint32_t rank_count = task.options.workload.rank_count;
  return task.phase == Phase::kWrite ? task.rank : (task.rank + rank_count / 2) % rank_count;
}

class Rank {
 public:
  Rank(const RankTask& task, SharedState& shared)
      : task_(task),
        shared_(shared),
        generator_(task.checkpoint.seed),
        calls_(task.checkpoint, task.options.workload, GetDataRank(task),
               task.phase == Phase::kRead && task.options.skews_reads) {}

  Status Run(RankTimes& times) {
    SF_RETURN_IF_ERROR(Prepare());
    ++shared_.ready_count;
    shared_.WaitForStart();
    const std::uint64_t initial_cpu_time_ns = GetCpuTimeNs();
    times.begin = GetTime() - shared_.start_time;
    SF_RETURN_IF_ERROR(task_.phase == Phase::kWrite ? WriteAll() : ReadAll());
    file_.reset();
    times.end = GetTime() - shared_.start_time;

    const ClientStatistics statistics = directory_->file_system().GetStatistics();
    shared_.totals.Add({.byte_count = byte_count_,
                        .cpu_time_ns = GetCpuTimeNs() - initial_cpu_time_ns,
                        .parity_byte_count = statistics.parity_byte_count,
                        .handoff_byte_count = statistics.handoff_byte_count,
                        .reconstructed_byte_count = statistics.reconstructed_byte_count,
                        .busy_count = statistics.busy_count,
                        .retry_count = statistics.retry_count});
    ++shared_.finished_count;
    return {};
  }

 private:
  // Does what an application has done before its checkpoint starts.
  Status Prepare() {
    const BenchOptions& options = task_.options;
    SF_ASSIGN_OR_RETURN(directory_,
                        CheckpointDirectory::Connect(options, task_.checkpoint.seed,
                                                     options.uses_direct_io ? O_DIRECT : 0));
    call_ = calls_.TakeNext();
    if (!call_) return {};
    const std::size_t size = std::min(options.workload.transfer_size, options.workload.total_size);
    SF_ASSIGN_OR_RETURN(buffer_, AllocateBuffer(size));
    other_buffer_ = buffer_;
    if (task_.uses_second_thread) {
      SF_ASSIGN_OR_RETURN(other_buffer_, AllocateBuffer(size));
    }
    if (task_.phase == Phase::kWrite) Generate(*call_, buffer_);
    return {};
  }

  // The buffer is page-aligned, as O_DIRECT requires, and lasts until the process exits.
  static Result<std::byte*> AllocateBuffer(std::size_t size) {
    void* buffer = ::mmap(nullptr, size, PROT_READ | PROT_WRITE,
                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    if (buffer == MAP_FAILED) return MakeSystemError(fmt::format("allocating size={}", size));
    return static_cast<std::byte*>(buffer);
  }

  Status WriteAll() {
    if (!call_) return {};
    while (call_) {
      SF_RETURN_IF_ERROR(SelectFile(call_->file_index));
      const std::optional<FileCall> next_call = calls_.TakeNext();
      std::future<void> generation = std::async(GetLaunchPolicy(), [&] {
        if (next_call) Generate(*next_call, other_buffer_);
      });
      const TimePoint begin = GetTime();
      SF_RETURN_IF_ERROR(file_->Write(call_->file_offset, {buffer_, call_->size}));
      if (task_.options.flushes_each_write) SF_RETURN_IF_ERROR(file_->Flush());
      shared_.RecordCall(begin, GetTime(), call_->size);
      byte_count_ += call_->size;
      generation.get();
      call_ = next_call;
      std::swap(buffer_, other_buffer_);
    }
    return FlushFile();
  }

  Status FlushFile() { return task_.options.flushes_each_write ? Status() : file_->Flush(); }

  Status ReadAll() {
    std::future<Status> verification;
    for (; call_; call_ = calls_.TakeNext()) {
      SF_RETURN_IF_ERROR(SelectFile(call_->file_index));
      const TimePoint begin = GetTime();
      SF_ASSIGN_OR_RETURN(const std::uint64_t size,
                          file_->Read(call_->file_offset, {buffer_, call_->size}));
      shared_.RecordCall(begin, GetTime(), size);
      if (verification.valid()) SF_RETURN_IF_ERROR(verification.get());
      verification = std::async(GetLaunchPolicy(), &Rank::Verify, this, *call_,
                                MutableByteView(buffer_, size));
      if (!task_.uses_second_thread) SF_RETURN_IF_ERROR(verification.get());
      std::swap(buffer_, other_buffer_);
    }
    return verification.valid() ? verification.get() : Status();
  }

  std::launch GetLaunchPolicy() const {
    return task_.uses_second_thread ? std::launch::async : std::launch::deferred;
  }

  Status SelectFile(std::uint32_t file_index) {
    if (file_ && file_index_ == file_index) return {};
    const bool is_write = task_.phase == Phase::kWrite;
    if (file_ && is_write) SF_RETURN_IF_ERROR(FlushFile());
    const OpenOptions options{.can_write = is_write,
                              .creates = is_write,
                              .stripe_size = task_.options.stripe_size,
                              .stripe_count = task_.options.stripe_count};
    const TimePoint begin = GetTime();
    SF_ASSIGN_OR_RETURN(file_, directory_->file_system().Open(GetFilePath(file_index), options));
    shared_.open_latencies.Record(GetTime() - begin);
    file_index_ = file_index;
    return {};
  }

  std::string GetFilePath(std::uint32_t file_index) const {
    return directory_->GetFilePath(task_.checkpoint.GetFileName(file_index));
  }

  void Generate(const FileCall& call, std::byte* buffer) const {
    generator_.Fill(call.checkpoint_offset, {buffer, call.size});
  }

  Status Verify(const FileCall& call, MutableByteView data) {
    const std::optional<std::size_t> index = generator_.FindMismatch(call.checkpoint_offset, data);
    if (!index && data.size() == call.size) {
      byte_count_ += call.size;
      // The next call may draw the same transfer, and must not pass on this call's bytes.
      if (task_.options.skews_reads) std::memset(data.data(), 0, data.size());
      return {};
    }
    const std::string path = directory_->file_system().FormatPath(GetFilePath(call.file_index));
    if (index) {
      return MakeError(EIO, "data mismatch in {} at offset={}", path, call.file_offset + *index);
    }
    return MakeError(EIO, "short read of {} at offset={}: {} of {} bytes", path, call.file_offset,
                     data.size(), call.size);
  }

  const RankTask& task_;
  SharedState& shared_;
  const DataGenerator generator_;
  CallSequence calls_;
  std::optional<FileCall> call_;
  std::optional<CheckpointDirectory> directory_;
  std::unique_ptr<FileAccess> file_;
  std::uint32_t file_index_ = 0;
  // The same buffer unless there is a second thread.
  std::byte* buffer_ = nullptr;
  std::byte* other_buffer_ = nullptr;
  std::uint64_t byte_count_ = 0;
};

}  // namespace

void RunRank(const RankTask& task, SharedState& shared, RankTimes& times) {
  Rank rank(task, shared);
  Status status;
  try {
    status = rank.Run(times);
  } catch (const std::exception& error) {
    status = Status(EIO, error.what());
  }
  if (!status.ok()) shared.RecordFailure(status.WithContext(fmt::format("rank {}", task.rank)));
  while (true) ::pause();
}

}  // namespace stripeflow
