#pragma once

#include <deque>
#include <vector>

#include "meta/key_value/operation.h"

namespace stripeflow::meta {

// The revision-ordered log of deletions and truncates.
//
// A transaction does not know its own revision, and a shared counter would make all deletions
// conflict. So an event is first written to kNewEvents, and an EventSorter moves it to kEvents.
// Readers merge both tables, and share a cache of the log's tail.
class EventLog {
 public:
  // `unbatched_store` is the store below the runner's BatchingStore.
  EventLog(OperationRunner& runner, KeyValueStore& unbatched_store)
      : runner_(runner), unbatched_store_(unbatched_store), extension_ended_(runner.loop()) {}

  void Append(Operation& operation, const EventRecord& event);
  // The same with few keys, for deletions. It needs RemoveFilesRequest::kFormatVersion.
  void AppendDeletions(Operation& operation, std::vector<FileDeletion> deletions);
  // Extends the log to a new revision, without an event, and returns it.
  Task<Result<Revision>> AppendBarrier();
  // The revision up to which every server has reported the log as applied.
  Task<Result<Revision>> ReadAppliedRevision() {
    return ReadAppliedRevision([](ServerId /*server*/) { return true; });
  }
  // The same for only some servers.
  Task<Result<Revision>> ReadAppliedRevision(Function<bool(ServerId)> is_included);
  // Fails for a server that is ahead of the log, until RollbackGuard has raised the revision.
  Task<Result<FileEventPage>> Read(ServerId server, Revision after_revision);
  // The same for a log that ends at `last_revision`. It waits for etcd only briefly, so the page
  // may be empty and have `has_more`.
  Task<Result<FileEventPage>> ReadFromTail(ServerId server, Revision after_revision,
                                           Revision last_revision);
  // Brings the cached tail up to date, and returns its last revision.
  Task<Result<Revision>> LoadTail();
  // Returns when the latest matching event after `after_revision` entered the tail, unless that was
  // before `min_time`.
  std::optional<TimePoint> FindLatestEvent(Revision after_revision, TimePoint min_time,
                                           const Function<bool(const EventRecord&)>& matches) const;

  // Deletes the sorted events that every server has applied.
  Task<Result<EmptyReply>> Trim(Operation& operation);

 private:
  struct Event {
    Revision revision = 0;
    EventRecord record;
    std::size_t memory_size = 0;
    TimePoint load_time;
  };
  // The events in (`start_revision`, `end_revision`], less those that were dropped up to `horizon`.
  struct Window {
    Revision start_revision = 0;
    Revision end_revision = 0;
    Revision horizon = 0;
    std::deque<Event> events;
  };

  // Reads a state of the log that reaches at least `last_revision`.
  Task<Result<Window>> LoadWindow(Revision start_revision, Revision last_revision);
  // Waits until the tail has `min_revision`, or until `deadline`. The log ends at `last_revision`.
  Task<Status> WaitForTail(Revision min_revision, Revision last_revision, TimePoint deadline);
  Task<Status> ExtendTail(Revision last_revision);
  void ShortenTail();
  bool IsEtcdSlow() const;
  static FileEventPage BuildPage(const Window& window, ServerId server, Revision after_revision);

  OperationRunner& runner_;
  KeyValueStore& unbatched_store_;
  Window tail_;
  std::size_t tail_memory_size_ = 0;
  Duration read_latency_{};  // Of the latest read of kLastEventKey in Read.
  Status extension_status_;  // Of the last ExtendTail.
  Condition extension_ended_;
  TaskScope extension_;  // At most one ExtendTail, which outlasts the call that started it.
};

}  // namespace stripeflow::meta
