#pragma once

#include <array>
#include <list>
#include <map>
#include <memory>

#include "protocol/peer_messages.h"
#include "redundancy/context.h"
#include "redundancy/failover/copy_pacing.h"

namespace stripeflow {

// Decides when a coordinator starts each pass. Passes over disjoint offsets of a file run at the
// same time, as many as the budget allows. No request starves, and a repair waits only for other
// repairs and for passes that are running. This only keeps passes from ending each other: their
// safety comes from the servers' checks of PassToken.
class PassScheduler {
 private:
  struct Entry;
  struct Slot {
    TimePoint start_time;
    std::optional<TimePoint> end_time;  // It stays occupied for the pause after the pass.
  };
  struct SlotPool {
    std::list<Slot> slots;
    std::list<Entry*> waiters;  // In arrival order.
  };

 public:
  // One request's position in the queue, and then its lock on `scope`.
  class Ticket {
   public:
    Ticket(PassScheduler& scheduler, const ReconcileRequest& request, Extent scope);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

    // Returns true with the lock, or false after waiting for a pass that may satisfy the request.
    // Returns that pass's error, so that requests do not pile up behind passes that keep failing. A
    // repair fails only with the error of another repair.
    Task<Result<bool>> TryLock();
    // Passes `status` on to the waiting requests, and returns it.
    Status Finish(Status status);
    // Waits for the budget. `server_count` is the size of the file's server set.
    Task<> WaitForSlot(std::size_t server_count);

   private:
    // From now on, the requests that this one precedes wait for it.
    void ReserveScope();
    std::shared_ptr<Entry> FindConflict() const;
    void NotifyFirstWaiter();
    // The part of the time in which each slot may run a pass.
    double MeasureShare();
    bool HasFreeSlot(std::size_t server_count);

    PassScheduler& scheduler_;
    const FileId file_;
    const std::shared_ptr<Entry> entry_;
    SlotPool& pool_;
    int wait_count_ = 0;
    std::optional<std::list<Slot>::iterator> slot_;
  };

  explicit PassScheduler(RedundancyContext& context) : context_(context), disk_share_(context) {}

 private:
  RedundancyContext& context_;
  DiskShareMeter disk_share_;
  std::uint64_t ticket_count_ = 0;
  // The locks, and the waiting requests that have reserved their scope.
  std::multimap<FileId, std::shared_ptr<Entry>> entries_;
  // By `is_repair`, so that a backlog of overwrites does not delay a repair.
  std::array<SlotPool, 2> pools_;
};

}  // namespace stripeflow
