#include "server/events/file_event_applier.h"

#include <spdlog/spdlog.h>

#include "protocol/data_messages.h"
#include "store/log/commit_record.h"

namespace stripeflow {
namespace {

constexpr Duration kSynchronizeTimeout = 5s;
constexpr Duration kRetryDelay = 500ms;

}  // namespace

FileEventApplier::FileEventApplier(MetaClient& meta, Store& store, const Options& options,
                                   Function<void(FileId, const FileState& update)> on_event)
    : meta_(meta),
      store_(store),
      server_id_(options.server_id),
      lease_duration_(options.lease_duration),
      applied_revision_(options.applied_revision),
      has_missed_deletions_(options.has_missed_deletions ||
                            store.GetVariable(Variable::kLostFileIdLimit) != 0),
      on_event_(std::move(on_event)),
      progressed_(meta.loop()) {
  if (options.max_tombstone_count) {
    tombstones_.emplace(meta, store, server_id_, *options.max_tombstone_count,
                        options.retained_ids);
  }
}

void FileEventApplier::Stop() {
  worker_.CancelAll();
  if (tombstones_) tombstones_->Stop();
}

void FileEventApplier::NoteHeartbeat(const HeartbeatReply& reply, TimePoint request_time) {
  std::erase_if(revision_bounds_, [&](const RevisionBound& bound) {
    return bound.time + lease_duration_ < request_time;
  });
  revision_bounds_.push_back({request_time, reply.lease_revision});
  const FileEventPage& page = reply.events;
  if (logged_revision_) return RequestPass();
  if (has_missed_deletions_ || page.horizon > applied_revision_) return RequestPass();
  AdvanceAppliedRevision(page.events.empty() ? page.through_revision : applied_revision_);
  if (!page.events.empty() || page.has_more) return RequestPass();
  NoteEventsApplied(request_time);
}

void FileEventApplier::NoteEventsApplied(TimePoint time) {
  applied_time_ = std::max(applied_time_, time);
  progressed_.NotifyAll();
}

void FileEventApplier::AdvanceAppliedRevision(Revision revision) {
  applied_revision_ = std::max(applied_revision_, revision);
  for (const RevisionBound& bound : revision_bounds_) {
    if (bound.revision <= applied_revision_) applied_time_ = std::max(applied_time_, bound.time);
  }
  progressed_.NotifyAll();
}

Task<Status> FileEventApplier::Synchronize() {
  return SynchronizeUnless([] { return false; });
}

Task<Status> FileEventApplier::WaitForRevision(Revision revision) {
  return SynchronizeUnless([this, revision] { return revision <= applied_revision_; });
}

Task<Status> FileEventApplier::WaitForLateEvents() {
  return SynchronizeUnless([this] { return !AreEventsLate(); });
}

Task<Status> FileEventApplier::SynchronizeUnless(Function<bool()> is_done) {
  if (is_done()) co_return Status();
  const TimePoint start_time = meta_.loop().Now();
  RequestPass();
  const std::uint64_t request_number = request_count_;
  while (served_count_ < request_number && applied_time_ <= start_time && !is_done()) {
    const bool is_notified = co_await progressed_.WaitUntil(start_time + kSynchronizeTimeout);
    if (!is_notified) {
      co_return MakeError(kRetryError, "file events after revision={} are not applied yet",
                          applied_revision_);
    }
  }
  co_return Status();
}

void FileEventApplier::RequestPass() {
  ++request_count_;
  if (worker_.size() == 0) worker_.Spawn(RunPasses());
}

Task<> FileEventApplier::RunPasses() {
  while (served_count_ < request_count_) {
    const std::uint64_t request_count = request_count_;
    const Status status = co_await ApplyNewEvents();
    if (status.ok()) {
      served_count_ = request_count;
      progressed_.NotifyAll();
    } else {
      spdlog::warn("server {}: cannot apply file events: {}", server_id_, status.message());
      co_await SleepFor(meta_.loop(), kRetryDelay);
    }
  }
}

Task<Status> FileEventApplier::ApplyNewEvents() {
  if (!logged_revision_) co_return co_await ApplyEventsAfter(applied_revision_);
  const Record probe =
      SetVariable{Variable::kEventRevision, static_cast<std::uint64_t>(*logged_revision_)};
  Status status = (co_await CommitRecord(meta_.loop(), store_, probe)).status();
  if (status.ok() && tombstones_) status = co_await tombstones_->LogUnloggedRecords();
  if (!status.ok()) co_return co_await ApplyEventsAfter(applied_revision_);
  const std::uint64_t unlogged_count = unlogged_count_;
  SF_CO_RETURN_IF_ERROR(co_await ApplyEventsAfter(*logged_revision_));
  if (unlogged_count_ == unlogged_count) {
    logged_revision_.reset();
    AppendVariable(store_, Variable::kEventRevision, applied_revision_);
  }
  co_return Status();
}

// Behind the horizon, a revision counts as applied only once the later events and a comparison with
// the namespace have made up for the dropped ones.
Task<Status> FileEventApplier::ApplyEventsAfter(Revision revision) {
  TimePoint request_time;
  for (bool has_more = true; has_more;) {
    request_time = meta_.loop().Now();
    const GetFileEventsRequest request{server_id_, revision};
    SF_CO_ASSIGN_OR_RETURN(FileEventPage page,
                           co_await meta_.Call(request, request_time + lease_duration_));
    has_more = page.has_more;
    has_missed_deletions_ |= page.horizon > revision;
    const bool has_changes = has_missed_deletions_ || !page.events.empty();
    SF_CO_RETURN_IF_ERROR(co_await ApplyEvents(std::move(page.events)));
    revision = std::max(revision, page.through_revision);
    if (has_missed_deletions_) {
      if (has_more) continue;
      if (tombstones_) SF_CO_RETURN_IF_ERROR(co_await tombstones_->ReconcileWithNamespace());
      has_missed_deletions_ = false;
      if (tombstones_ && tombstones_->HasUnloggedRecords()) {
        NoteUnloggedRecord();
      } else if (store_.GetVariable(Variable::kLostFileIdLimit) != 0) {
        AppendVariable(store_, Variable::kLostFileIdLimit, 0);
      }
    }
    AdvanceAppliedRevision(revision);
    if (has_changes && !logged_revision_)
      AppendVariable(store_, Variable::kEventRevision, applied_revision_);
  }
  NoteEventsApplied(request_time);
  co_return Status();
}

Task<Status> FileEventApplier::ApplyEvents(std::vector<FileEvent> events) {
  std::vector<Task<Status>> updates;
  updates.reserve(events.size());
  for (FileEvent& event : events) updates.push_back(ApplyEvent(std::move(event)));
  const std::vector<Status> results = co_await WhenAll(std::move(updates));
  for (const Status& result : results) SF_CO_RETURN_IF_ERROR(result);
  co_return Status();
}

void FileEventApplier::NoteUnloggedRecord() {
  logged_revision_ = GetDurableRevision();
  ++unlogged_count_;
}

Task<Status> FileEventApplier::ApplyEvent(FileEvent event) {
  const bool is_truncate = !event.update.is_deleted;
  const UpdateFile record{event.file, std::move(event.update)};
  Task<Result<Commit>> commit = CommitRecord(meta_.loop(), store_, record);
  Status status = (co_await commit).status();
  if (status.code() == ENOSPC) {
    NoteUnloggedRecord();
    status = co_await store_.ApplyWithoutLogging(record);
  }
  if (status.code() == ESTALE) co_return Status();
  if (status.ok()) on_event_(event.file, record.update);
  if (status.ok() && !is_truncate && tombstones_) tombstones_->NoteDeletion(event.file);
  co_return status;
}

}  // namespace stripeflow
