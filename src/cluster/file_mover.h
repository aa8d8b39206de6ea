#pragma once

#include <mutex>

#include "cluster/cluster_monitor.h"
#include "cluster/space_balance.h"
#include "protocol/rebalance_messages.h"
#include "tools/file_system.h"

namespace stripeflow {

// Of the servers that can get new files.
SpaceBalance MeasureBalance(const ClusterSnapshot& snapshot);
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
  struct Move {
    const ListedFile& file;
    FileSizes sizes;
    bool widens = false;
    SpaceShares source;
    std::optional<SpaceShares> target;  // Set once the balance includes the move.
  };

  std::shared_ptr<const ClusterSnapshot> GetSnapshot() const;
  bool IsClaimed(FileId file) const;
  // Whether the best layout with `stripe_count` would be worth a copy.
  bool MayImprove(const Move& move, std::uint32_t stripe_count) const;
  bool AcceptLayout(Move& move, const Layout& layout);
  Status CopyAndReplace(ClusterMonitor& monitor, Move& move, std::uint32_t stripe_count);

  FileSystem& cluster_;
  const double target_deviation_;
  mutable std::mutex mutex_;
  std::shared_ptr<const ClusterSnapshot> snapshot_;
  FileClaim claim_;
  SpaceBalance balance_;
  std::uint64_t copied_size_ = 0;
};

}  // namespace stripeflow
