#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/async.h"
#include "protocol/file_state.h"

namespace stripeflow::client {

struct WriteSlice;

// Lets the concurrent small writes of one file share parity groups and commit records. A write
// joins a batch only once its data is acknowledged, so it never waits for another write's server.
// A shared request gets one attempt; after that, each write protects itself.
class WriteBatcher {
  struct FileQueue;
  class SharedRequest;

 public:
  // Registers a write with parity that consists of one small slice. Destroy it before that slice.
  class Entry {
   public:
    Entry(WriteBatcher& batcher, WriteSlice& slice);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    // Cancels the unfinished requests that it is part of.
    ~Entry();

    // Whether the previous such write was still in progress at its start. Otherwise it plans its
    // own groups.
    bool is_batched() const { return is_batched_; }
    // Makes the parity durable, and then a commit record with `marks`. Call it when the data is
    // durable, and only if `is_batched()`.
    Task<Status> Commit(std::vector<SizeMark> marks);

   private:
    friend class WriteBatcher;

    WriteBatcher& batcher_;
    WriteSlice& slice_;
    FileQueue& queue_;
    const bool is_batched_;
    // The list of `queue_` that has this entry, at `position_`.
    std::list<Entry*>* list_;
    std::list<Entry*>::iterator position_;
    TimePoint insertion_time_;
    std::vector<SizeMark> marks_;
    Condition batch_started_;
    // One for each fragment, in the order of the slice.
    std::vector<std::shared_ptr<SharedRequest>> parity_requests_;
    std::shared_ptr<SharedRequest> commit_request_;
  };

  explicit WriteBatcher(EventLoop& loop) : loop_(loop) {}

  // Whether `slice`, which is a whole write, needs much more parity alone than in a batch.
  static bool IsSmall(WriteSlice& slice);

 private:
  // Each list is ordered by `insertion_time_`.
  struct FileQueue {
    explicit FileQueue(EventLoop& loop) : timer(loop) {}
    std::list<Entry*> sending;  // Their data is not acknowledged yet.
    std::list<Entry*> waiting;  // For a batch.
    std::list<Entry*> others;
    const Entry* latest =
        nullptr;  // Null once it has ended, so that a stalled write counts only once.
    Timer timer;
  };

  void MoveEntry(Entry& entry, std::list<Entry*>& list) const;
  // Counts the entries that were inserted at or after `min_time`, up to `max_count`.
  static std::size_t CountRecentEntries(const std::list<Entry*>& list, TimePoint min_time,
                                        std::size_t max_count);
  void RecordLatency(Duration latency);
  void AddWaitingEntry(Entry& entry);
  void StartBatch(FileQueue& queue);
  std::vector<std::shared_ptr<SharedRequest>> StartGroups(const std::vector<Entry*>& entries);

  EventLoop& loop_;
  std::map<FileId, FileQueue> queues_;
  std::optional<Duration> mean_latency_;  // Of batched writes, without their wait for the batch.
};

}  // namespace stripeflow::client
