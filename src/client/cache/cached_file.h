#pragma once

#include <map>
#include <memory>
#include <set>

#include "client/call.h"

namespace stripeflow::client {

// The blocks of one file that an engine has fetched ahead, and its read leases on their homes.
//
// A block answers a read if its fetch began after its home's last change, and the read began before
// the end of a lease whose reply reported that change (specs/read_lease.pml). The end of the file
// is never cached.
class CachedFile {
 public:
  // Returns the block that contains `offset`. It lies within one stripe unit.
  static Extent GetBlockExtent(const Layout& layout, std::uint64_t offset);

  // `total_size` counts the blocks of all files of `engine`.
  CachedFile(EngineContext& engine, const FileHandle& handle, std::size_t& total_size);
  ~CachedFile();

  // False once its leases are released, a fetch has failed or a home has refused a lease.
  bool is_usable() const { return *is_usable_; }
  // Whether a fetch takes longer than a lease term, or recently has. It then waits in a queue,
  // which more fetches would only lengthen.
  bool IsCongested() const;
  // Only bytes below this size are fetched.
  KnownSize& known_size() { return file_->known_size; }
  bool HasBlock(std::uint64_t offset) const { return FindBlock(offset) != nullptr; }

  // Starts to fetch the missing blocks of `range`, with one call for each home so that a slow home
  // delays only its own. Returns the offset at which the known size or the memory limit stopped it.
  std::uint64_t StartFetches(Extent range);
  // Waits for the blocks and leases of `extent`. Returns false unless they filled it by `deadline`.
  // `has_waited` is set if a block had not arrived.
  Task<bool> Read(ReadExtent extent, TimePoint deadline, bool& has_waited);
  std::optional<LeasedBytes> GetLeasedBytes(std::uint64_t offset) const;

  // These leave the blocks that are being fetched.
  void DropBlocksBetween(std::uint64_t start, std::uint64_t end);
  void DropBlocksFetchedBefore(TimePoint time);
  // Makes it unusable, and tells the homes that they need not wait for its leases.
  void ReleaseLeases();

 private:
  struct Block {
    std::uint64_t size = 0;
    std::shared_ptr<std::byte[]> data;
    TimePoint fetch_time;
    bool has_arrived = false;
  };
  struct Lease {
    TimePoint change_time = TimePoint::max();
    TimePoint expiry = TimePoint::min();
    bool is_renewing = false;
  };

  ServerId GetHome(std::uint64_t offset) const;
  const std::pair<const std::uint64_t, Block>* FindBlock(std::uint64_t offset) const;
  void MakeUnusable();
  void StartRenewal(ServerId home);
  Task<> RenewLease(ServerId home);
  Task<> FetchBlocks(std::vector<ReadExtent> extents);
  Task<> UpdateSize(std::uint64_t sufficient_size);

  EngineContext& engine_;
  const EngineFilePtr file_;
  std::size_t& total_size_;
  const std::uint64_t holder_;
  const std::shared_ptr<std::atomic<bool>> is_usable_ = std::make_shared<std::atomic<bool>>(true);
  std::map<std::uint64_t, Block> blocks_;  // By offset.
  std::map<ServerId, Lease> leases_;
  std::uint64_t queried_size_ = 0;              // The known size when UpdateSize last started.
  std::multiset<TimePoint> fetch_start_times_;  // Of the fetches in progress.
  TimePoint congestion_end_ = TimePoint::min();
  Condition changed_;
  TaskScope tasks_;
};

}  // namespace stripeflow::client
