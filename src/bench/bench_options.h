#pragma once

#include <optional>
#include <string>

#include "base/event_loop.h"
#include "bench/workload.h"
#include "stripeflow/types.h"

namespace stripeflow {

// What a write phase does with the files of the previous checkpoint.
enum class Replacement : std::uint8_t { kRemove, kTruncate, kOverwrite };

struct BenchOptions {
  // `rank_count` is the total over all hosts.
  Workload workload;
  // Without a phase, the checkpoint is written, read and removed.
  std::optional<Phase> phase;
  // The parent of the checkpoint's directory: "sf:/path", or a local path for POSIX calls.
  std::string directory = "sf:/";
  std::string name = "bench";
  // Whether a read phase takes these parts of `workload` from the checkpoint.
  bool inherits_pattern = false;
  bool inherits_total_size = false;
  bool skews_reads = false;
  Replacement replacement = Replacement::kRemove;

  ClientOptions client;
  std::uint32_t stripe_size = 0;
  std::uint32_t stripe_count = 0;
  bool flushes_each_write = false;
  bool uses_direct_io = false;
  // The timeout of each call.
  Duration timeout = 10min;
  Duration sample_interval = 500ms;

  std::uint32_t host_count = 1;
  std::uint32_t host_index = 0;
  // Host 0 listens here. Required with several hosts.
  std::string coordinator_address;
  Duration join_timeout = 5min;

  // The ranks of a host are consecutive. `index` may equal `host_count`.
  std::uint32_t GetFirstRank(std::uint32_t index) const {
    return std::uint64_t{workload.rank_count} * index / host_count;
  }
};

}  // namespace stripeflow
