#pragma once

#include <map>

#include "redundancy/context.h"
#include "redundancy/space/old_file_space.h"

namespace stripeflow {

// Servers whose used space differs by less than this part of the capacity count as equally full.
inline constexpr double kSpaceResolution = 1.0 / 64;

// Keeps the part of this server's store that clients may fill at GetClientFraction, and lets them
// borrow the room of servers that lag: that were down or slow, and so hold less than their share.
class ReserveKeeper {
 public:
  explicit ReserveKeeper(RedundancyContext& context);

  // Call with every new cluster view, and after RecordLag.
  void UpdateLimit();
  // Call after storing a copy of `fragment` for its acting owner.
  void NoteCopy(const Fragment& fragment);
  // Call when this server may get data in place of `server`. It ignores its own id.
  void NoteLaggingServer(ServerId server);
  // Whether `server` may lag, so that RecordLag should be called for it.
  bool IsWatched(ServerId server) const { return lags_.contains(server); }
  bool HasWatchedServer() const { return !lags_.empty(); }
  // `server` holds `lag_bytes` less than this one, and has room for them. `available_bytes` are
  // below its limit.
  void RecordLag(ServerId server, std::uint64_t lag_bytes, std::uint64_t available_bytes);
  // Half of the peers hold at least `size` bytes less than this server, and have room for them
  // below their limits. The random choice of holders causes that without any fault.
  void RecordExcess(std::uint64_t size) { excess_bytes_ = size; }
  // Files like that with `layout` have stored `size` bytes here. Their rebuild cannot use the room
  // of a server outside their set, so nothing is borrowed from it for them.
  void NoteGrowth(const Layout& layout, std::uint64_t size);
  bool CanBorrow() const { return client_fraction_ < 1; }
  bool IsLagging(ServerId server) const;
  bool IsBorrowing() const;
  // What clients can still store, of the store's `space`.
  std::uint64_t GetUsableBytes(const StoreStatistics& space) const;

 private:
  struct Lag {
    TimePoint note_time;
    // Of this server, since the first note. What it held before was not stored in place of the
    // other, which may for example have been added since.
    std::uint64_t min_used_bytes = UINT64_MAX;
    std::uint64_t measured_bytes = UINT64_MAX;   // Unknown while the server is down.
    std::uint64_t available_bytes = UINT64_MAX;  // Likewise.
    std::uint64_t excluded_bytes = 0;            // See NoteGrowth.
    double fraction = 0;                         // Of this server's capacity.
    double live_fraction = 0;                    // The part from before a failover.
  };

  void UpdateViews();
  // The limit for the absent disks of `view`.
  double ComputeFraction(const ClusterView& view, const StoreStatistics& space) const;
  // Lowers the `fraction` of `view` by the further reserve of the files from before an addition.
  double AddReserveOfOldFiles(double fraction, const ClusterView& view,
                              const StoreStatistics& space) const;
  void UpdateLags(const ClusterView& view, const StoreStatistics& space);
  double ComputeBorrowedFraction(const ClusterView& view, double capacity) const;
  // Follows deletions, and stores `copied_bytes_` so that a restart forgets little of it.
  Task<> SaveProgress();

  RedundancyContext& context_;
  std::uint64_t copied_bytes_;                 // Since a disk has become absent.
  std::uint64_t min_used_bytes_ = UINT64_MAX;  // In that time.
  // What may be in files that span pools: the lowest use since the start or the last division.
  std::uint64_t spanning_bytes_ = UINT64_MAX;
  std::map<ServerId, Lag> lags_;
  std::uint64_t excess_bytes_ = 0;
  std::set<ServerId> seen_servers_;  // With a live disk.
  double client_fraction_ = 0;
  double borrowed_fraction_ = 0;
  Revision view_revision_ = 0;  // Of the following.
  // Nullopt if the cluster has one pool.
  std::optional<ClusterView> pool_view_;
  // Of the pool and those linked to it. Nullopt if there is no link.
  std::optional<ClusterView> linked_view_;
  OldFileSpace old_files_{context_, [this] { UpdateLimit(); }};
  TaskScope tasks_;
};

}  // namespace stripeflow
