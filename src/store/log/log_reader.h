#pragma once

#include <list>
#include <map>
#include <memory>

#include "base/async.h"
#include "store/io/log_device.h"
#include "store/io/read_cache.h"
#include "store/space/file_runs.h"
#include "store/space/segment_table.h"

namespace stripeflow {

// Reads and verifies the data of records. Foreground reads wait in log order, so that neighbours
// share a disk operation and readers that have fallen behind in the log catch up with the others.
// Reads of contiguous runs wait in arrival order instead, which is the same on every server.
class LogReader {
 public:
  LogReader(EventLoop& loop, LogDevice& device, const LogGeometry& geometry,
            const SegmentTable& segments, const StoreOptions& options);
  ~LogReader();

  // See Store::ReadData.
  Task<Result<SharedBytes>> ReadThroughCache(DataAddress address, bool is_sequential);
  Task<Result<SharedBytes>> ReadInBackground(DataAddress address);
  // See Store::Prefetch.
  Task<> Prefetch(std::vector<PrefetchRange> ranges);
  std::size_t slot_count() const { return cache_->slot_count(); }

  // Fills in the cache and checksum counters.
  void ReportStatistics(StoreStatistics& statistics) const;

 private:
  using Slot = ReadCache::Slot;
  struct Request;
  using RequestPointer = std::shared_ptr<Request>;
  using RequestMap = std::multimap<LogOffset, RequestPointer>;
  struct Range {
    std::uint32_t begin = 0;
    std::uint32_t end = 0;
  };
  using RequestList = std::list<RequestPointer>;
  class Pin;

  // The slots that hold or are loading all of `address`, in order; otherwise none.
  std::vector<Slot*> FindSlots(const DataAddress& address) const;
  bool Attach(const RequestPointer& request);
  void Complete(Request& request);
  Status Verify(const DataAddress& address, bool has_matching_data);

  void Schedule();
  void StartReads();
  RequestList& GetList(const Request& request);
  bool HasRunRequests() const { return !run_starts_.empty() || !run_continuations_.empty(); }
  void Enqueue(const RequestPointer& request);
  // Waits for the result of `request`, and withdraws it if the wait is cancelled.
  Task<Result<SharedBytes>> Wait(RequestPointer request);
  RequestPointer ChooseRequest();
  bool IsOverdue(const Request& request) const;
  void Dequeue(Request& request);
  // Returns false if the cache has no room for the request's data.
  bool LoadRequest(Request& request);
  Range ExtendRead(const Request& request, Range gap, std::size_t max_size) const;
  static Range Widen(Range range, Range limits, std::uint32_t size);
  void StartRead(const DataAddress& address, Range range, std::uint32_t anchor);
  void AttachCovered(std::uint64_t generation, Range range);
  void ReleaseMemoryWhenIdle();

  EventLoop& loop_;
  LogDevice& device_;
  const IoScheduler& scheduler_;
  const LogGeometry geometry_;
  const DataHasher hasher_{geometry_.log_id};
  const SegmentTable& segments_;
  // Shared with the pins, which may outlive the store.
  const std::shared_ptr<ReadCache> cache_;

  // All queued requests but those for runs.
  RequestMap pending_;
  // Those of `pending_` that have a waiter.
  RequestList arrival_order_;
  RequestList run_starts_;
  RequestList run_continuations_;
  std::uint64_t run_read_count_ = 0;
  std::uint64_t dequeued_count_ = 0;
  bool was_last_read_overdue_ = false;
  bool was_last_read_a_run_ = false;
  std::size_t read_count_ = 0;
  std::size_t reading_size_ = 0;
  bool is_scheduled_ = false;
  Semaphore background_reads_;
  Timer idle_timer_;

  std::uint64_t hit_count_ = 0;
  std::uint64_t miss_count_ = 0;
  std::uint64_t checksum_error_count_ = 0;
  LifetimeGuard guard_;
};

}  // namespace stripeflow
