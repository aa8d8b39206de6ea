#include "client/write/staging.h"

#include <algorithm>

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

StagingLimiter::Charge::Charge(Account& account, std::size_t size) : account_(&account, {size}) {
  account.size += size;
}

void StagingLimiter::Charge::Releaser::operator()(Account* account) const {
  account->size -= size;
  account->released.NotifyAll();
}

Task<> StagingLimiter::WaitForCapacity(std::vector<AccountId> accounts) {
  const auto is_full = [this](AccountId id) { return GetAccount(id).size >= max_size_; };
  for (;;) {
    const auto full_account = std::ranges::find_if(accounts, is_full);
    if (full_account == accounts.end()) co_return;
    Account& account = GetAccount(*full_account);
    const Semaphore::Permit permit = co_await account.queue.Acquire();
    while (account.size >= max_size_) co_await account.released.Wait();
  }
}

StagingLimiter::Charge StagingLimiter::AddCharge(AccountId id, std::size_t slice_size) {
  return {GetAccount(id),
          std::max(slice_size, DivideRoundingUp(max_size_, kMaxSliceCountPerServer))};
}

StagingLimiter::Account& StagingLimiter::GetAccount(AccountId id) {
  return accounts_.try_emplace(id, loop_).first->second;
}

}  // namespace stripeflow::client
