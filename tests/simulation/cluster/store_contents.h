#pragma once

#include <vector>

#include "simulation/cluster/cluster.h"

namespace stripeflow::simulation {

// One server's records of one file.
struct FileRecords {
  ServerId server = 0;
  FileId file = 0;
  FileState state;
  std::vector<StoredFragment> fragments;
  std::vector<StoredGroup> groups;
};

// Reads the indexes of all servers, which must be running, and logs the records at the trace level.
// It advances the simulation, so the result is consistent only if the cluster is idle.
std::vector<FileRecords> ListAllRecords(Cluster& cluster);

}  // namespace stripeflow::simulation
