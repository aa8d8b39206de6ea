#include "fuse/data/write_behind.h"

#include <algorithm>

#include "base/scope_exit.h"

namespace stripeflow::mount {
namespace {

constexpr std::size_t kMaxBatchSize = 4 * kMiB;
constexpr std::size_t kMaxRunCount = 4096;
constexpr std::size_t kMaxSizePerFile = 4 * kMaxBatchSize;
// Each write is a batch while other hosts write to the file.
constexpr std::size_t kMaxBatchCount = 64;
constexpr Duration kMaxBatchAge = 100ms;
// Charged for each write, so that tiny writes cannot exceed the budget with their bookkeeping.
constexpr std::size_t kOverheadSize = 64;

}  // namespace

WriteBehindBuffer::WriteBehindBuffer(ClusterLink& link, WriteBehindBudget& budget,
                                     EngineFilePtr file)
    : link_(link),
      budget_(budget),
      file_(std::move(file)),
      submit_timer_(link.loop()),
      batch_finished_(link.loop()) {}

Task<Result<bool>> WriteBehindBuffer::Add(std::uint64_t offset, ByteView data, SessionId session,
                                          BufferedWriter writer, QuotaReservation& reservation) {
  ++add_count_;
  const ScopeExit end_add([this] {
    --add_count_;
    ReleaseVersionsIfIdle();
  });
  Task<Result<WriteVersions>> fetch = link_.engine().FetchWriteVersions(
      link_.FenceFile(session, file_), {offset, data.size()}, link_.GetDeadline());
  const Result<WriteVersions> versions = co_await fetch;
  SF_CO_RETURN_IF_ERROR(ConvertFenceError(versions.status()));
  for (const auto& [home, reply] : versions->grants) {
    unreleased_versions_[home] = std::max(unreleased_versions_[home], reply.grant.version);
  }
  while (!HasSpace(data.size() + kOverheadSize)) {
    if (batches_.empty()) co_return false;
    if (batches_.begin()->first == open_number_) {
      SubmitOpenBatch();
    } else {
      co_await batch_finished_.Wait();
    }
  }
  Append(offset, data, session, std::move(writer), std::move(reservation), *versions);
  co_return true;
}

Task<> WriteBehindBuffer::Drain(std::optional<Duration> max_age) {
  SubmitOpenBatch();
  const std::uint64_t end_number = open_number_;
  while (!batches_.empty() && batches_.begin()->first < end_number) {
    if (!max_age) {
      co_await batch_finished_.Wait();
      continue;
    }
    const TimePoint deadline = batches_.begin()->second.start_time + *max_age;
    if (link_.loop().Now() >= deadline) break;
    co_await batch_finished_.WaitUntil(deadline);
  }
}

void WriteBehindBuffer::Discard(const Function<bool(const BufferedWriter&)>& is_selected) {
  for (auto entry = batches_.begin(); entry != batches_.end();) {
    const auto& [number, batch] = *entry++;
    if (std::ranges::any_of(batch.writers, std::cref(is_selected))) {
      FinishBatch(number, {EIO, "its process did not wait for it"});
    }
  }
}

std::uint64_t WriteBehindBuffer::GetEndOffset() const {
  std::uint64_t end_offset = 0;
  for (const auto& entry : batches_) end_offset = std::max(end_offset, entry.second.end_offset);
  return end_offset;
}

bool WriteBehindBuffer::HasSpace(std::size_t size) const {
  return batches_.size() < kMaxBatchCount && used_size_ + size <= kMaxSizePerFile &&
         budget_.used_size + size <= budget_.capacity;
}

void WriteBehindBuffer::Append(std::uint64_t offset, ByteView data, SessionId session,
                               BufferedWriter writer, QuotaReservation reservation,
                               const WriteVersions& versions) {
  const auto open_batch = batches_.find(open_number_);
  if (open_batch != batches_.end() &&
      (open_batch->second.session != session ||
       !open_batch->second.versions.CanMerge(versions, submitted_versions_))) {
    SubmitOpenBatch();
  }
  Batch& batch = batches_[open_number_];
  if (batch.runs.empty()) {
    batch.start_time = link_.loop().Now();
    submit_timer_.StartAfter(kMaxBatchAge, [this] { SubmitOpenBatch(); });
  }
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
  batch.end_offset = std::max(batch.end_offset, offset + data.size());
  const std::size_t size = data.size() + kOverheadSize;
  batch.size += size;
  used_size_ += size;
  budget_.used_size += size;
  if (batch.size >= kMaxBatchSize || batch.runs.size() >= kMaxRunCount) SubmitOpenBatch();
}

void WriteBehindBuffer::SubmitOpenBatch() {
  if (!batches_.contains(open_number_)) return;
  submit_timer_.Cancel();
  const std::uint64_t number = open_number_++;
  for (const auto& [home, reply] : batches_.at(number).versions.grants) {
    submitted_versions_[home] = std::max(submitted_versions_[home], reply.grant.version);
  }
  batches_.at(number).write.Spawn(WriteBatch(number));
}

void WriteBehindBuffer::ReleaseVersionsIfIdle() {
  if (!is_idle()) return;
  const TimePoint deadline = link_.loop().Now() + kBufferedWriteLifetime;
  for (const auto& [home, version] : std::exchange(unreleased_versions_, {})) {
    // After a failure the version still expires.
    releases_.Spawn(link_.engine().ReleaseWriteVersion(file_, home, version, deadline),
                    [](const Status& /*status*/) {});
  }
}

Task<> WriteBehindBuffer::WriteBatch(std::uint64_t number) {
  const Batch& batch = batches_.at(number);
  std::vector<WriteExtent> extents;
  extents.reserve(batch.runs.size());
  for (const Run& run : batch.runs) extents.push_back({run.offset, run.data});
  const Status status =
      co_await link_.WriteBackUnderLocks(batch.session, file_, std::move(extents), &batch.versions);
  // The batch owns this coroutine.
  link_.loop().Defer(guard_.Bind([this, number, status] { FinishBatch(number, status); }));
}

void WriteBehindBuffer::FinishBatch(std::uint64_t number, const Status& status) {
  if (!batches_.contains(number)) return;
  Batch& batch = batches_.at(number);
  if (!status.ok()) {
    ++failure_count_;
    last_failure_ = status.WithContext("an earlier buffered write failed");
  }
  for (auto& [job, write] : batch.job_writes) write.SetStatus(status.ok() ? status : last_failure_);
  used_size_ -= batch.size;
  budget_.used_size -= batch.size;
  batches_.erase(number);
  ReleaseVersionsIfIdle();
  batch_finished_.NotifyAll();
}

}  // namespace stripeflow::mount
