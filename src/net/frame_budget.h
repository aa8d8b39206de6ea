#pragma once

#include <list>

#include "base/bytes.h"
#include "base/event_loop.h"

namespace stripeflow {

// Bounds the memory that the connections of one socket loop hold for unsent frames and partly
// received bodies (I2). Past its capacity it evicts the accounts of stalled peers first, and then
// the largest. Of equal ones it evicts the newest, so that overload lets older transfers finish.
class FrameBudget {
 public:
  // An account of at most this size is not counted, and is never evicted.
  static constexpr std::size_t kExemptSize = 4 * kKiB;
  static constexpr Duration kStallTimeout = 500ms;

  // The memory of one direction of one connection.
  class Account {
   public:
    // `on_eviction` must free the memory, and may not destroy an account.
    Account(FrameBudget& budget, Callback on_eviction)
        : budget_(budget), on_eviction_(std::move(on_eviction)) {}
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account() { Clear(); }

    // Sets the size of the memory. A change of `transferred_size` is progress of the peer. The call
    // may evict any account of the budget, including this one.
    void Update(std::size_t size, std::uint64_t transferred_size);
    // Afterwards the account may outlive its budget.
    void Clear();

   private:
    friend class FrameBudget;

    FrameBudget& budget_;
    const Callback on_eviction_;
    std::size_t counted_size_ = 0;
    std::uint64_t transferred_size_ = 0;
    TimePoint progress_time_;
    std::list<Account*>::iterator position_;  // Valid unless `counted_size_` is 0.
  };

  FrameBudget(const Clock& clock, std::size_t capacity) : clock_(clock), capacity_(capacity) {}

 private:
  void EvictUntilWithinCapacity();

  const Clock& clock_;
  const std::size_t capacity_;
  std::size_t used_size_ = 0;
  std::list<Account*> counted_accounts_;  // The newest is first.
};

}  // namespace stripeflow
