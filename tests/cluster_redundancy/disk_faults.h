#pragma once

#include <string>
#include <vector>

#include "support/test_cluster.h"

// Faults of the servers' disks, and the figures that show their effects.
namespace stripeflow::test {

// Options of `cluster up`, with a lease that a replacement does not wait long for.
Arguments GetClusterArguments(int server_count, const std::string& redundancy = "parity",
                              std::uint64_t capacity = 1 * kGiB);

// Kills the servers, empties their disks and starts them again.
void EmptyDisks(const TestCluster& cluster, const std::vector<std::uint32_t>& servers);

// Copies the data directory of a running server, as a snapshot would, and returns the copy's path.
std::string CopyDisk(const TestCluster& cluster, std::uint32_t server);
// Kills the server, replaces the contents of its data directory, and starts it without waiting.
void RollBackDisk(const TestCluster& cluster, std::uint32_t server, const std::string& copy_path);

// Flips a bit in every occurrence of `pattern` in the log of a stopped server, and returns their
// number.
int FlipBits(const TestCluster& cluster, std::uint32_t server, ByteView pattern);

// The sum of one field of `cluster status --json` over the servers.
std::uint64_t SumServerField(const TestCluster& cluster, const std::string& field);

// The paths that `stripeflow damaged` lists.
std::vector<std::string> ListDamagedPaths(const TestCluster& cluster);

}  // namespace stripeflow::test
