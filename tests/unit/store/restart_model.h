#pragma once

#include <cstddef>

#include "base/bytes.h"
#include "base/event_loop.h"

namespace stripeflow::store_test {

// A disk of 100 MiB/s.
enum class DiskKind : std::uint8_t {
  kFlash,    // A quota of bytes for each 100 ms.
  kArray,    // Also a quota of 400 operations a second.
  kSeeking,  // Each operation takes 2 ms in addition to its transfer.
};

// A checkpoint of which each call left one chunk on each server, and its readers.
struct RestartWorkload {
  DiskKind disk = DiskKind::kArray;
  std::size_t writer_count = 256;
  std::size_t reader_count = 256;
  std::size_t call_count_per_writer = 64;
  std::size_t server_count = 2;
  std::size_t cache_size = 64 * kMiB;
  // In each round of the log, this share of the writers is late, so they drift apart.
  std::uint32_t late_percent = 25;
  // The writers start one after another while this many chunks are written.
  std::size_t start_chunk_count = 0;
  // Each server sorts rounds of up to this many chunks by file, and starts them at other times.
  std::size_t max_round_size = 1;
  // Each reader starts after a random time up to this.
  Duration max_open_delay{};
  // A request reaches each server after a random time up to this.
  Duration max_network_delay{};
  // Each run of a file is contiguous, as after idle time.
  bool is_rewritten = false;
  // The disks have no limit on their operations until the readers start.
  bool is_limited_late = false;
  // The last server's disk has this much of the others' bandwidth.
  std::uint32_t slowest_percent = 100;
  // A shared file is logged in rank order, and separate files in the order of their creation.
  bool is_shared_file = false;
  // Otherwise each reader takes an equal, contiguous part of the checkpoint.
  bool is_random = false;
};

struct RestartResult {
  double mib_per_second = 0;  // For each server.
  double read_amplification = 0;
  Duration max_latency{};
};

// Runs one LogReader for each server, in virtual time.
RestartResult SimulateRestart(const RestartWorkload& workload);

}  // namespace stripeflow::store_test
