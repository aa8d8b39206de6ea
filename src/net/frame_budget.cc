#include "net/frame_budget.h"

#include <algorithm>

namespace stripeflow {

void FrameBudget::Account::Update(std::size_t size, std::uint64_t transferred_size) {
  if (size <= kExemptSize) return Clear();
  std::list<Account*>& accounts = budget_.counted_accounts_;
  const bool is_new = counted_size_ == 0;
  if (is_new) position_ = accounts.insert(accounts.begin(), this);
  if (is_new || transferred_size != transferred_size_) progress_time_ = budget_.clock_.Now();
  transferred_size_ = transferred_size;
  budget_.used_size_ += size - std::exchange(counted_size_, size);
  budget_.EvictUntilWithinCapacity();
}

void FrameBudget::Account::Clear() {
  if (counted_size_ == 0) return;
  budget_.used_size_ -= std::exchange(counted_size_, 0);
  budget_.counted_accounts_.erase(position_);
}

void FrameBudget::EvictUntilWithinCapacity() {
  while (used_size_ > capacity_) {
    const auto get_rank = [now = clock_.Now()](const Account* account) {
      return std::pair(now - account->progress_time_ >= kStallTimeout, account->counted_size_);
    };
    Account& victim = **std::ranges::max_element(counted_accounts_, {}, get_rank);
    victim.Clear();
    victim.on_eviction_();
  }
}

}  // namespace stripeflow
