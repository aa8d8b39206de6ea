#pragma once

#include "protocol/space_status.h"
#include "redundancy/space/reserve_keeper.h"

namespace stripeflow {

// Whether new files should leave out a server with `space`. Its limit is higher while it
// `was_short`.
bool IsShortOfSpace(const SpaceStatus& space, std::uint64_t mean_available_bytes, bool was_short);

// Compares this server's space with that of a sample of its peers. Layouts, holders, delegates and
// the reserve all follow that comparison. It is repeated after each 1/64 of the capacity that
// clients fill, so its cost and its precision do not depend on the size or the rate of the disk.
class PeerSpace {
 public:
  PeerSpace(RedundancyContext& context, ReserveKeeper& reserve);

  // See RedundancyManager::CheckOverfull. It starts a comparison if one is due.
  bool CheckOverfull(FileId file);
  // Returns IsShortOfSpace. It asks the peers only while the disk is nearly full or overfull.
  Task<bool> CheckShortage();

 private:
  struct Sample {
    ServerId server = kNoServer;
    SpaceStatus space;
    StoreStatistics own_space;  // When the reply arrived.
    bool is_slow = false;

    // How much less the peer holds than this server.
    std::uint64_t GetLag() const {
      return own_space.used_bytes - std::min(own_space.used_bytes, space.used_bytes);
    }
  };

  // Takes `file` as a sample of those that have grown by `added_bytes`, and then compares.
  Task<> CompareAfterWrites(FileId file, std::uint64_t added_bytes);
  Task<> Compare();
  std::vector<ServerId> ChoosePeers() const;
  // Leaves out the servers that do not answer.
  Task<std::vector<Sample>> FetchSamples(std::vector<ServerId> servers);
  // Leaves out the servers of other pools.
  std::vector<Sample> SelectPool(std::vector<Sample> samples) const;
  // The argument of ReserveKeeper::RecordExcess.
  static std::uint64_t ComputeCoveredExcess(const std::vector<Sample>& samples);
  bool ExceedsMostPeers(const std::vector<Sample>& samples) const;
  // Its available space includes what this server may borrow.
  SpaceStatus GetOwnSpace() const;

  RedundancyContext& context_;
  ReserveKeeper& reserve_;
  std::uint64_t compared_bytes_;  // The used space at the start or the last CompareAfterWrites.
  std::optional<TimePoint> excess_time_;  // Since when ExceedsMostPeers holds.
  bool is_short_ = false;
  bool is_overfull_ = false;
  TaskScope comparisons_;
};

}  // namespace stripeflow
