#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "protocol/status_messages.h"
#include "stripeflow/types.h"

namespace stripeflow::simulation {

// How often a run reached each path. A name that is only ever added with 0 was not reached.
class Coverage {
 public:
  void Add(const std::string& name, std::uint64_t count = 1) { counts_[name] += count; }
  // Add the counters of a process that is ending.
  void AddServer(const ServerStatus& status);
  void AddClient(const ClientStatistics& statistics);

  const std::map<std::string, std::uint64_t>& counts() const { return counts_; }

 private:
  std::map<std::string, std::uint64_t> counts_;
};

}  // namespace stripeflow::simulation
