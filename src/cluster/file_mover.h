#pragma once

#include <condition_variable>
#include <list>
#include <mutex>

#include "cluster/cluster_monitor.h"
#include "cluster/space_balance.h"
#include "protocol/rebalance_messages.h"
#include "tools/file_system.h"

namespace stripeflow {

// The servers free the space of a replaced file after their next heartbeat.
inline constexpr Duration kFreeingDelay = 2 * kHeartbeatInterval;

// Of the servers that can get new files.
SpaceBalance MeasureBalance(const ClusterSnapshot& snapshot);
// Whether `file` is unlinked but open, or the temporary file of a command. Those never move.
bool IsTransient(const ListedFile& file);
// Whether a new file would span more failure domains, and this one needs them.
bool NeedsMoreDomains(const ClusterView& view, const Layout& layout);

enum class MoveOutcome : std::uint8_t {
  kMoved,
  kUseless,  // The servers are even, or no layout for the copy would make them more so.
  kInUse,
};

// Decides whether and where each file of a rebalance moves, and moves it. Thread-safe.
class FileMover {
 public:
  // It moves files until all servers are within `target_deviation` of the mean fullness.
  FileMover(FileSystem& cluster, double target_deviation)
      : cluster_(cluster), target_deviation_(target_deviation) {}

  // Replaces the estimates by the measured use. No move may be in progress.
  void ResetBalance(const ClusterSnapshot& snapshot);
  // Call it regularly. The copy of a file that `claim` lacks is cancelled.
  void UpdateState(ClusterSnapshot snapshot, FileClaim claim);
  // Cancels all copies, until the next UpdateState.
  void CancelMoves();

  // Judges by the layout alone.
  bool IsCandidate(const ListedFile& file) const;
  // Every registered mount must have answered the claim. `monitor` belongs to the calling thread.
  Result<MoveOutcome> MoveFile(ClusterMonitor& monitor, const ListedFile& file);

  std::uint64_t GetCopiedSize() const;
  // The estimated bytes by which the servers miss the target.
  double GetImbalance() const;

 private:
  using Clock = std::chrono::steady_clock;

  // The space of a copy, from its start until a snapshot shows that its original is freed.
  struct Reservation {
    SpaceShares shares;
    Clock::time_point expiry_time = Clock::time_point::max();
  };

  struct Move {
    const ListedFile& file;
    FileSizes sizes;
    bool widens = false;
    SpaceShares source;
    Reservation* target = nullptr;  // Set once the balance includes the move.
  };

  std::shared_ptr<const ClusterSnapshot> GetSnapshot() const;
  bool IsClaimed(FileId file) const;
  // Whether the best layout with `stripe_count` would be worth a copy.
  bool MayImprove(const Move& move, std::uint32_t stripe_count) const;
  bool IsBetterLayout(const Move& move, const Layout& layout, const SpaceShares& target) const;
  SpaceShares AddReservations(SpaceShares shares) const;
  // Waits while the copy would fit only without the other ones.
  bool AcceptLayout(Move& move, const Layout& layout);
  Status CopyAndReplace(ClusterMonitor& monitor, Move& move, std::uint32_t stripe_count);

  FileSystem& cluster_;
  const double target_deviation_;
  mutable std::mutex mutex_;
  std::shared_ptr<const ClusterSnapshot> snapshot_;
  Clock::time_point update_time_;  // Of the last UpdateState. The next snapshot is newer.
  FileClaim claim_;
  std::list<Reservation> reservations_;
  std::condition_variable state_changed_;
  SpaceBalance balance_;
  std::uint64_t copied_size_ = 0;
};

}  // namespace stripeflow
