#include "fuse/data/write_behind.h"

#include <algorithm>

#include "base/task_group.h"
#include "client/call.h"
#include "client/extent_list.h"
#include "fuse/data/write_routing.h"

namespace stripeflow::mount {
namespace {

constexpr std::size_t kMaxBatchSize = 4 * kMiB;
constexpr std::size_t kMaxRunCount = 4096;
// A file buffers this many full batches, or this many larger writes within half of the budget.
constexpr std::size_t kPipelineDepth = 4;
// Each write is a batch while other hosts write to the file.
constexpr std::size_t kMaxBatchCount = 64;
constexpr Duration kMaxBatchAge = 100ms;
constexpr Duration kMaxIntentIdleTime = 10s;
// Charged for each write, so that tiny writes cannot exceed the budget with their bookkeeping.
constexpr std::size_t kOverheadSize = 64;

std::size_t GetFileLimit(const WriteBehindBudget& budget, std::size_t write_size) {
  return std::max(kPipelineDepth * kMaxBatchSize,
                  std::min(kPipelineDepth * write_size, budget.capacity() / 2));
}

void RaiseVersions(std::map<ServerId, Version>& highest_versions, const WriteVersions& versions) {
  for (const auto& [home, reply] : versions.grants)
    highest_versions[home] = std::max(highest_versions[home], reply.grant.version);
}

}  // namespace

bool WriteBehindBudget::TryReserve(std::size_t size) const {
  std::size_t used_size = used_size_;
  while (used_size + size <= capacity_) {
    if (used_size_.compare_exchange_weak(used_size, used_size + size)) return true;
  }
  return false;
}

WriteBehindBuffer::WriteBehindBuffer(ClusterLink& link, WriteBehindBudget& budget,
                                     const Layout& layout, EngineFilePtr file)
    : link_(link),
      budget_(budget),
      layout_(layout),
      file_(std::move(file)),
      intent_(link.loop(), link.write_intents(), file_->handle.id),
      failure_marker_(link, file_->handle.id, intent_),
      submit_timer_(link.loop()),
      idle_timer_(link.loop()),
      batch_finished_(link.loop()) {}

Task<Result<bool>> WriteBehindBuffer::Add(std::uint64_t offset, ByteView data, SessionId session,
                                          BufferedWriter writer, QuotaReservation& reservation) {
  const std::size_t size = data.size() + kOverheadSize;
  if (size > std::min(GetFileLimit(budget_, size), budget_.capacity())) co_return false;
  const Revision truncate_revision = file_->known_size.truncate_revision;
  const auto end_fetch = BeginFetch();
  const bool has_stored_intent = co_await intent_.Acquire(truncate_revision);
  if (!has_stored_intent) co_return false;
  SF_CO_ASSIGN_OR_RETURN(const WriteVersions versions,
                         co_await FetchVersions({offset, data.size()}, session));
  if (!intent_.AdmitWrite(versions)) {
    // The versions could expire during this wait, so only the later writes are buffered.
    co_await intent_.Acquire(truncate_revision);
    co_return false;
  }
  while (!TryReserve(size)) {
    if (batches_.empty()) co_return false;
    if (batches_.begin()->first == open_number_) {
      SubmitOpenBatch();
    } else {
      co_await batch_finished_.Wait();
    }
  }
  Append(offset, data, session, std::move(writer), std::move(reservation), versions,
         truncate_revision);
  co_return true;
}

Task<Result<WriteVersions>> WriteBehindBuffer::FetchVersions(Extent extent, SessionId session) {
  Task<Result<WriteVersions>> fetch = link_.engine().FetchWriteVersions(
      link_.FenceFile(session, file_), extent, link_.GetDeadline());
  Result<WriteVersions> versions = co_await fetch;
  SF_CO_RETURN_IF_ERROR(ConvertFenceError(versions.status()));
  RaiseVersions(unreleased_versions_, *versions);
  co_return versions;
}

Task<Result<std::uint64_t>> WriteBehindBuffer::Read(std::uint64_t offset, MutableByteView buffer) {
  SF_CO_ASSIGN_OR_RETURN(const std::optional<std::uint64_t> size, co_await TryRead(offset, buffer));
  if (size) co_return *size;
  co_await Drain();
  co_return co_await ReadServers(offset, buffer);
}

Task<Result<std::optional<std::uint64_t>>> WriteBehindBuffer::TryRead(std::uint64_t offset,
                                                                      MutableByteView buffer) {
  constexpr std::optional<std::uint64_t> kMustDrain;
  const std::uint64_t min_end = std::min(offset + buffer.size(), GetEndOffset());
  const std::optional<Snapshot> snapshot = TakeSnapshot({offset, buffer.size()});
  if (!snapshot) co_return kMustDrain;
  RunningTask<Result<bool>> running_check(link_.loop(), CheckExclusion(*snapshot));
  std::uint64_t covered_end = offset;
  for (const Run& run : snapshot->runs) {
    if (run.offset <= covered_end) covered_end = std::max(covered_end, client::GetEnd(run));
  }
  std::uint64_t size = 0;
  if (covered_end < offset + buffer.size()) {
    SF_CO_ASSIGN_OR_RETURN(size, co_await ReadServers(offset, buffer));
    std::ranges::fill(buffer.subspan(size), std::byte{0});
  }
  SF_CO_ASSIGN_OR_RETURN(const bool is_exclusive, co_await running_check.Wait());
  for (const Run& run : snapshot->runs) {
    std::ranges::copy(run.data, &buffer[run.offset - offset]);
    size = std::max(size, client::GetEnd(run) - offset);
  }
  // The rest is a hole, unless a truncate has cut the buffered write behind it.
  co_return is_exclusive&& offset + size >= min_end ? size : kMustDrain;
}

std::optional<WriteBehindBuffer::Snapshot> WriteBehindBuffer::TakeSnapshot(Extent extent) const {
  Snapshot snapshot;
  std::map<ServerId, Version> last_versions = ended_versions_;
  for (const auto& [number, batch] : batches_) {
    for (const Run& run : batch.runs) {
      const std::uint64_t start = std::max(run.offset, extent.offset);
      const std::uint64_t end = std::min(client::GetEnd(run), extent.end());
      if (start >= end) continue;
      const ByteView bytes = ByteView(run.data).subspan(start - run.offset, end - start);
      snapshot.runs.push_back({start, {bytes.begin(), bytes.end()}});
      for (const ServerId home : client::ListHomes(layout_, {start, end - start})) {
        const Version version = batch.versions.grants.at(home).grant.version;
        if (std::exchange(last_versions[home], version) > version) return std::nullopt;
        snapshot.first_versions.try_emplace(home, version);
      }
    }
  }
  return snapshot;
}

Task<Result<bool>> WriteBehindBuffer::CheckExclusion(const Snapshot& snapshot) {
  if (snapshot.runs.empty()) co_return true;
  // An append would wait for bytes that the request announces past those of the writes.
  std::uint64_t start = UINT64_MAX;
  std::uint64_t end = 0;
  for (const Run& run : snapshot.runs) {
    start = std::min(start, run.offset);
    end = std::max(end, client::GetEnd(run));
  }
  const auto end_fetch = BeginFetch();
  SF_CO_ASSIGN_OR_RETURN(const WriteVersions versions,
                         co_await FetchVersions({start, end - start}, /*session=*/0));
  co_return std::ranges::all_of(snapshot.first_versions, [&](const auto& entry) {
    return entry.second >= versions.grants.at(entry.first).first_exclusive_version;
  });
}

Task<Result<std::uint64_t>> WriteBehindBuffer::ReadServers(std::uint64_t offset,
                                                           MutableByteView buffer) {
  return link_.engine().Read(file_, {{offset, buffer}}, link_.GetDeadline(),
                             BufferAccess::kExclusive);
}

Task<> WriteBehindBuffer::Drain() {
  SubmitOpenBatch();
  const std::uint64_t end_number = open_number_;
  while (!batches_.empty() && batches_.begin()->first < end_number) co_await batch_finished_.Wait();
  co_await failure_marker_.WaitForAttempt();
}

Task<> WriteBehindBuffer::DrainAndRemoveIntent() {
  co_await Drain();
  co_await RemoveIntent();
}

Task<> WriteBehindBuffer::RemoveIntent() {
  RemoveIntentIfIdle();
  co_await intent_.WaitForResults();
}

void WriteBehindBuffer::Discard(const WriterFilter& is_selected) {
  for (auto entry = batches_.begin(); entry != batches_.end();) {
    const auto& [number, batch] = *entry++;
    if (std::ranges::any_of(batch.writers, std::cref(is_selected))) {
      FinishBatch(number, {EIO, "its process did not wait for it"});
    }
  }
}

std::set<pid_t> WriteBehindBuffer::ListSharingProcesses(const WriterFilter& is_selected) const {
  std::set<pid_t> process_ids;
  for (const auto& [number, batch] : batches_) {
    if (std::ranges::none_of(batch.writers, std::cref(is_selected))) continue;
    for (const BufferedWriter& writer : batch.writers) {
      if (!is_selected(writer)) process_ids.insert(writer.process_id);
    }
  }
  return process_ids;
}

std::uint64_t WriteBehindBuffer::GetEndOffset() const {
  std::uint64_t end_offset = 0;
  for (const auto& entry : batches_) end_offset = std::max(end_offset, entry.second.end_offset);
  return end_offset;
}

Revision WriteBehindBuffer::GetTruncateRevision() const {
  Revision revision = INT64_MAX;
  for (const auto& entry : batches_) revision = std::min(revision, entry.second.truncate_revision);
  return revision;
}

bool WriteBehindBuffer::TryReserve(std::size_t size) {
  return batches_.size() < kMaxBatchCount && used_size_ + size <= GetFileLimit(budget_, size) &&
         budget_.TryReserve(size);
}

void WriteBehindBuffer::Append(std::uint64_t offset, ByteView data, SessionId session,
                               BufferedWriter writer, QuotaReservation reservation,
                               const WriteVersions& versions, Revision truncate_revision) {
  const auto open_batch = batches_.find(open_number_);
  if (open_batch != batches_.end() &&
      (open_batch->second.session != session ||
       !open_batch->second.versions.CanMerge(versions, submitted_versions_))) {
    SubmitOpenBatch();
  }
  if (batches_.empty()) progress_time_ = link_.loop().Now();
  Batch& batch = batches_[open_number_];
  if (batch.runs.empty()) submit_timer_.StartAfter(kMaxBatchAge, [this] { SubmitOpenBatch(); });
  batch.versions.Merge(versions);
  for (const auto& job : writer.jobs) batch.job_writes.try_emplace(job, job);
  batch.writers.insert(std::move(writer));
  batch.reservation.Merge(std::move(reservation));

  if (batch.runs.empty() || batch.runs.back().offset + batch.runs.back().data.size() != offset) {
    batch.runs.push_back({.offset = offset});
  }
  ByteVector& run_data = batch.runs.back().data;
  run_data.insert(run_data.end(), data.begin(), data.end());
  batch.session = session;
  batch.origin = {truncate_revision, link_.meta().clock().GetUnixTimeNs()};
  batch.truncate_revision = std::min(batch.truncate_revision, truncate_revision);
  batch.end_offset = std::max(batch.end_offset, offset + data.size());
  const std::size_t size = data.size() + kOverheadSize;
  batch.size += size;
  used_size_ += size;
  if (batch.size >= kMaxBatchSize || batch.runs.size() >= kMaxRunCount) SubmitOpenBatch();
}

void WriteBehindBuffer::SubmitOpenBatch() {
  if (!batches_.contains(open_number_)) return;
  submit_timer_.Cancel();
  const std::uint64_t number = open_number_++;
  RaiseVersions(submitted_versions_, batches_.at(number).versions);
  batches_.at(number).write.Spawn(WriteBatch(number));
}

void WriteBehindBuffer::ReleaseVersionsIfIdle() {
  if (!is_idle()) return;
  if (has_intent()) idle_timer_.StartAfter(kMaxIntentIdleTime, [this] { RemoveIntentIfIdle(); });
  const TimePoint deadline = link_.loop().Now() + kBufferedWriteLifetime;
  for (const auto& [home, version] : std::exchange(unreleased_versions_, {})) {
    // After a failure the version still expires.
    releases_.Spawn(link_.engine().ReleaseWriteVersion(file_, home, version, deadline),
                    [](const Status& /*status*/) {});
  }
}

void WriteBehindBuffer::RemoveIntentIfIdle() {
  if (is_idle()) intent_.Remove();
}

Task<> WriteBehindBuffer::WriteBatch(std::uint64_t number) {
  const Batch& batch = batches_.at(number);
  std::vector<WriteExtent> extents;
  extents.reserve(batch.runs.size());
  for (const Run& run : batch.runs) extents.push_back({run.offset, run.data});
  const AssistedTransfer assistance(link_, batch.size > 2 * kMaxBatchSize ? batch.size : 0);
  const Status status = co_await link_.WriteBackUnderLocks(batch.session, file_, std::move(extents),
                                                           &batch.versions, &progress_time_);
  // The batch owns this coroutine.
  link_.loop().Defer(guard_.Bind([this, number, status] { FinishBatch(number, status); }));
}

void WriteBehindBuffer::FinishBatch(std::uint64_t number, const Status& status) {
  if (!batches_.contains(number)) return;
  Batch& batch = batches_.at(number);
  if (!status.ok()) {
    ++failure_count_;
    last_failure_ = status.WithContext("an earlier buffered write failed");
    failure_marker_.RecordFailure(status, batch.origin);
  }
  for (auto& [job, write] : batch.job_writes) write.SetStatus(status.ok() ? status : last_failure_);
  RaiseVersions(ended_versions_, batch.versions);
  used_size_ -= batch.size;
  WriteBehindBudget::Release(batch.size);
  batches_.erase(number);
  ReleaseVersionsIfIdle();
  batch_finished_.NotifyAll();
}

}  // namespace stripeflow::mount
