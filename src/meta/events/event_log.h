#pragma once

#include <deque>
#include <vector>

#include "meta/key_value/operation.h"

namespace stripeflow::meta {

// The revision-ordered log of deletions and truncates.
//
// A transaction does not know its own revision, and a shared counter would make all deletions
// conflict. So an event is first written to kNewEvents, and later moved to its revision in kEvents.
// Readers merge both tables, and share a cache of the log's tail.
class EventLog {
 public:
  // `unbatched_store` is the store below the runner's BatchingStore.
  EventLog(OperationRunner& runner, KeyValueStore& unbatched_store)
      : runner_(runner), unbatched_store_(unbatched_store), load_mutex_(runner.loop(), 1) {}

  void Append(Operation& operation, const EventRecord& event);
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

  // Moves the new events to their revisions, with transactions of `store`.
  static Task<Status> SortNewEvents(KeyValueStore& store);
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

  Task<Result<Window>> LoadWindow(Revision start_revision);
  Task<Status> ExtendTail(Revision last_revision);
  void ShortenTail();
  static FileEventPage BuildPage(const Window& window, ServerId server, Revision after_revision);

  OperationRunner& runner_;
  KeyValueStore& unbatched_store_;
  Semaphore load_mutex_;
  Window tail_;
  std::size_t tail_memory_size_ = 0;
};

}  // namespace stripeflow::meta
