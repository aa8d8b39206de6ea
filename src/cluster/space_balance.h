#pragma once

#include <map>

#include "protocol/meta_membership_messages.h"

namespace stripeflow {

// The bytes of one file on each of its servers.
using SpaceShares = std::map<ServerId, double>;

struct FileSizes {
  std::uint64_t size = 0;
  std::uint64_t data_size = 0;  // Without holes.
};

// `parity_fraction` is as from GetParityFraction.
SpaceShares EstimateShares(const Layout& layout, FileSizes sizes, double parity_fraction);

// How full the servers are, and what the move of a file would change. A fullness is a fraction of
// the capacity. Servers that were not added count as average.
class SpaceBalance {
 public:
  void AddServer(ServerId id, std::uint64_t used_size, std::uint64_t capacity);

  double GetMeanFullness() const { return capacity_ == 0 ? 0 : used_size_ / capacity_; }
  // The largest difference between a server's fullness and the mean.
  double GetMaxDeviation() const;
  // The bytes by which the servers exceed `deviation`, in either direction.
  double GetImbalance(double deviation) const;
  bool IsAboveMean(ServerId id) const { return GetExcess(id) > 0; }
  std::vector<ServerId> ListEmptiestServers(std::size_t count) const;

  // Whether the move evens out the servers enough to be worth its copy.
  bool IsImprovement(const SpaceShares& source, const SpaceShares& target) const;
  void ApplyMove(const SpaceShares& source, const SpaceShares& target);

 private:
  struct Server {
    double used_size = 0;
    double capacity = 0;
  };

  double GetExcess(ServerId id) const;
  double GetMeanExcess(const SpaceShares& shares) const;

  std::map<ServerId, Server> servers_;
  double used_size_ = 0;
  double capacity_ = 0;
};

}  // namespace stripeflow
