#pragma once

#include <optional>
#include <string>

#include "bench/rendezvous.h"
#include "net/frame.h"

// Calls from the other hosts of a benchmark to its coordinator. All need the cluster key.
namespace stripeflow {

inline constexpr Duration kHostHeartbeatInterval = 1s;
// Long enough for a host that is starting or killing thousands of processes.
inline constexpr Duration kHostTimeout = 2min;

// The options that must be equal on all hosts, as text.
inline std::string FormatCommonOptions(const BenchOptions& options) {
  const Workload& workload = options.workload;
  return fmt::format(
      "hosts={} processes={} pattern={} transfer_size={} skewed_files={} total_size={} "
      "phase={} name={} sample_interval_ns={}",
      options.host_count, workload.rank_count, GetPatternName(workload.pattern),
      workload.FormatTransferSize(), workload.skews_files, workload.total_size,
      options.phase ? GetPhaseName(*options.phase) : "both", options.name,
      options.sample_interval.count());
}

// The coordinator still belongs to the previous run on this address. The host should retry.
inline constexpr int kPreviousRunError = EALREADY;

// Binds the connection to `host_index`. It is answered at once.
struct BenchJoinRequest {
  static constexpr MessageType kType = 256;
  using Reply = Checkpoint;
  std::uint32_t host_index = 0;
  std::string common_options;
  SF_FIELDS(host_index, common_options)
};

// Answered when all hosts have arrived.
struct BenchBarrierRequest {
  static constexpr MessageType kType = 257;
  using Reply = EmptyReply;
  std::optional<HostReport> report;
  SF_FIELDS(report)
};

// Reports progress or a failure, and is answered with the benchmark's failure, if any.
struct BenchHeartbeatRequest {
  static constexpr MessageType kType = 258;
  using Reply = EmptyReply;
  std::uint64_t transferred_size = 0;
  std::optional<std::string> failure;
  SF_FIELDS(transferred_size, failure)
};

}  // namespace stripeflow
