#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "base/async.h"
#include "client/connections/wait_queue.h"
#include "protocol/layout.h"

// The engine's private copies of the bytes of calls with BufferAccess::kShared (I22).
namespace stripeflow::client {

// Recycles memory, because new pages cost more than the copy into them. It frees the blocks that
// have been unused for a second.
class BlockPool {
 public:
  static constexpr std::size_t kSize = 64 * kKiB;
  struct alignas(64) Block {
    std::array<std::byte, kSize> bytes;
  };

  explicit BlockPool(EventLoop& loop) : trim_timer_(loop) {}

  // The contents are unspecified.
  std::unique_ptr<Block> AcquireBlock();
  void ReleaseBlock(std::unique_ptr<Block> block);
  // The size of the blocks that are in use.
  std::size_t used_size() const { return used_count_ * kSize; }

 private:
  void ScheduleTrim();

  std::vector<std::unique_ptr<Block>> free_blocks_;
  std::size_t used_count_ = 0;
  std::size_t min_free_count_ = 0;  // Since the last trim.
  Timer trim_timer_;
};

// The memory of one slice.
class StagingArea {
 public:
  explicit StagingArea(BlockPool& pool) : pool_(pool) {}
  StagingArea(const StagingArea&) = delete;
  StagingArea& operator=(const StagingArea&) = delete;
  ~StagingArea();

  // Returns buffers whose sizes add up to `size`.
  std::vector<MutableByteView> Allocate(std::size_t size);

 private:
  BlockPool& pool_;
  std::vector<std::unique_ptr<BlockPool::Block>> blocks_;
  MutableByteView unused_;
};

// Bounds the staged bytes that wait for each server. A slice is charged in full to every server
// that it still waits for, and to no other, so a paused server uses up only its own limit (I3).
//
// A waiting slice holds nothing, so later ones overtake it at its other servers. Their charges do
// not count against it, up to half of the limit. Otherwise it would wait until all its servers
// have room at the same moment.
class StagingLimiter {
  struct Account;

 public:
  // Parity has accounts of its own: it can move to another holder, unlike data that waits for a
  // home. A group is charged to the holder of its first row.
  enum class Role : std::uint8_t { kHome, kHolder };
  using AccountId = std::pair<ServerId, Role>;

  // Released on destruction.
  class Charge {
   public:
    Charge() = default;
    Charge(Account& account, std::size_t size, TimePoint start_time);

   private:
    struct Releaser {
      void operator()(Account* account) const;
      std::size_t size;
      TimePoint start_time;
    };
    std::unique_ptr<Account, Releaser> account_;
  };

  StagingLimiter(EventLoop& loop, std::size_t max_size_per_server)
      : loop_(loop), max_size_(max_size_per_server) {}

  // Returns when all `accounts` have room for the slice that began at `start_time`. Add the charges
  // before the next suspension.
  Task<> WaitForCapacity(std::vector<AccountId> accounts, TimePoint start_time);
  // Never waits, and may exceed the limit.
  Charge AddCharge(AccountId id, std::size_t slice_size, TimePoint start_time);

 private:
  struct Account {
    Account(EventLoop& loop, std::size_t limit);
    bool HasRoom(TimePoint start_time) const;

    const std::size_t max_size;
    std::size_t size = 0;
    std::vector<std::pair<TimePoint, std::size_t>> charges;  // Start times and sizes, ascending.
    WaitQueue queue;
  };

  Account& GetAccount(AccountId id);

  EventLoop& loop_;
  std::size_t max_size_;
  std::map<AccountId, Account> accounts_;
};

}  // namespace stripeflow::client
