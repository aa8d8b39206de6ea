#include "client/write/staging.h"

#include <algorithm>
#include <functional>

namespace stripeflow::client {
namespace {

constexpr Duration kTrimInterval = 1s;
// Bounds the memory of small slices too: the limits of files on different servers add up.
constexpr std::size_t kMaxSliceCountPerServer = 64;

}  // namespace

std::unique_ptr<BlockPool::Block> BlockPool::AcquireBlock() {
  ++used_count_;
  if (free_blocks_.empty()) return std::make_unique_for_overwrite<Block>();
  std::unique_ptr<Block> block = std::move(free_blocks_.back());
  free_blocks_.pop_back();
  min_free_count_ = std::min(min_free_count_, free_blocks_.size());
  return block;
}

void BlockPool::ReleaseBlock(std::unique_ptr<Block> block) {
  --used_count_;
  free_blocks_.push_back(std::move(block));
  if (!trim_timer_.is_pending()) ScheduleTrim();
}

void BlockPool::ScheduleTrim() {
  min_free_count_ = free_blocks_.size();
  trim_timer_.StartAfter(kTrimInterval, [this] {
    free_blocks_.erase(free_blocks_.begin(), free_blocks_.begin() + min_free_count_);
    min_free_count_ = 0;
    if (!free_blocks_.empty()) ScheduleTrim();
  });
}

StagingArea::~StagingArea() {
  for (auto& block : blocks_) pool_.ReleaseBlock(std::move(block));
}

std::vector<MutableByteView> StagingArea::Allocate(std::size_t size) {
  std::vector<MutableByteView> buffers;
  while (size > 0) {
    if (unused_.empty()) unused_ = blocks_.emplace_back(pool_.AcquireBlock())->bytes;
    buffers.push_back(unused_.first(std::min(size, unused_.size())));
    unused_ = unused_.subspan(buffers.back().size());
    size -= buffers.back().size();
  }
  return buffers;
}

StagingLimiter::Account::Account(EventLoop& loop, std::size_t limit)
    : max_size(limit), queue(loop, std::bind_front(&Account::HasRoom, this)) {}

bool StagingLimiter::Account::HasRoom(TimePoint start_time) const {
  if (size >= max_size + max_size / 2) return false;
  std::size_t earlier_size = size;
  for (auto charge = charges.rbegin(); earlier_size >= max_size; ++charge) {
    if (charge->first <= start_time) return false;
    earlier_size -= charge->second;
  }
  return true;
}

StagingLimiter::Charge::Charge(Account& account, std::size_t size, TimePoint start_time)
    : account_(&account, {size, start_time}) {
  const std::pair charge(start_time, size);
  account.charges.insert(std::ranges::upper_bound(account.charges, charge), charge);
  account.size += size;
}

void StagingLimiter::Charge::Releaser::operator()(Account* account) const {
  account->charges.erase(std::ranges::lower_bound(account->charges, std::pair(start_time, size)));
  account->size -= size;
  account->queue.WakeFirst();
}

Task<> StagingLimiter::WaitForCapacity(std::vector<AccountId> accounts, TimePoint start_time) {
  std::optional<WaitQueue::Entry> entry;
  const auto can_proceed = [&](AccountId id) {
    return GetAccount(id).queue.CanProceed(start_time, entry ? &*entry : nullptr);
  };
  for (;;) {
    const auto full_account = std::ranges::find_if_not(accounts, can_proceed);
    if (full_account == accounts.end()) co_return;
    WaitQueue& queue = GetAccount(*full_account).queue;
    if (!entry || &entry->queue() != &queue) entry.emplace(queue, start_time);
    co_await entry->Wait();
  }
}

StagingLimiter::Charge StagingLimiter::AddCharge(AccountId id, std::size_t slice_size,
                                                 TimePoint start_time) {
  const std::size_t min_size = DivideRoundingUp(max_size_, kMaxSliceCountPerServer);
  return {GetAccount(id), std::max(slice_size, min_size), start_time};
}

StagingLimiter::Account& StagingLimiter::GetAccount(AccountId id) {
  return accounts_.try_emplace(id, loop_, max_size_).first->second;
}

}  // namespace stripeflow::client
