#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "net/frame.h"
#include "protocol/data_messages.h"
#include "protocol/space_status.h"

// Messages between administration commands and storage servers.
namespace stripeflow {

enum class ServerState : std::uint8_t {
  kStarting,    // Not registered yet.
  kCatchingUp,  // Accepts writes, but not reads or size queries.
  kRebuilding,  // Serves everything; some data is still reconstructed on demand or unprotected.
  kHealthy,
  kNoLease,  // Answers nothing but status requests until the lease is renewed.
  kStopping,
  kFailed,      // The disk failed, or another process took over the server id.
  kDiskHung,    // It gives its shard up, unless another failure domain is absent already.
  kFailedOver,  // An acting owner answers. Some data or parity is only on the absent disk.
  kRebuilt,     // An acting owner answers, and the absent disk is not needed.
  kWithdrawn,   // The process runs, but has given its shard up.
};

constexpr std::string_view GetStateName(ServerState state) {
  switch (state) {
    case ServerState::kStarting:
      return "starting";
    case ServerState::kCatchingUp:
      return "catching-up";
    case ServerState::kRebuilding:
      return "rebuilding";
    case ServerState::kHealthy:
      return "healthy";
    case ServerState::kNoLease:
      return "no-lease";
    case ServerState::kStopping:
      return "stopping";
    case ServerState::kFailed:
      return "failed";
    case ServerState::kDiskHung:
      return "disk-hung";
    case ServerState::kFailedOver:
      return "failed-over";
    case ServerState::kRebuilt:
      return "rebuilt";
    case ServerState::kWithdrawn:
      return "withdrawn";
  }
  return "unknown";
}

// One direction of the flow protocol. Counters run from the start of the process.
struct FlowStatus {
  std::uint64_t byte_count = 0;  // Acknowledged or sent payload, parity included.
  std::uint64_t completed_count = 0;
  std::uint64_t failed_count = 0;
  std::uint64_t busy_count = 0;
  std::uint64_t total_latency_us = 0;  // Of the completed flows, from request to last answer.
  std::uint32_t active_count = 0;
  std::uint64_t buffer_used_bytes = 0;
  std::uint64_t buffer_capacity_bytes = 0;
  LoadReport load;
  SF_FIELDS(byte_count, completed_count, failed_count, busy_count, total_latency_us, active_count,
            buffer_used_bytes, buffer_capacity_bytes, load)
};

// Counters from the start of the process.
struct DiskStatus {
  std::uint64_t written_bytes = 0;
  std::uint64_t read_bytes = 0;
  std::uint64_t cleaned_bytes = 0;
  std::uint64_t rewrite_remaining_bytes = 0;
  std::uint64_t flush_count = 0;
  std::uint64_t flush_time_us = 0;
  std::uint64_t write_busy_time_us = 0;
  std::uint64_t read_busy_time_us = 0;
  std::uint64_t cache_hit_count = 0;
  std::uint64_t cache_miss_count = 0;
  std::uint64_t checksum_error_count = 0;
  SF_FIELDS(written_bytes, read_bytes, cleaned_bytes, rewrite_remaining_bytes, flush_count,
            flush_time_us, write_busy_time_us, read_busy_time_us, cache_hit_count, cache_miss_count,
            checksum_error_count)
};

// Counters from the start of the process.
struct HandoffStatus {
  std::uint64_t handed_off_bytes = 0;  // This server's data that clients sent to delegates.
  std::uint64_t delegated_bytes = 0;   // Other homes' data that this server accepted.
  std::uint64_t returned_bytes = 0;    // Handed-off data that this server has pulled back.
  SF_FIELDS(handed_off_bytes, delegated_bytes, returned_bytes)
};

struct RebuildStatus {
  std::uint64_t rebuilt_bytes = 0;
  std::uint64_t remaining_bytes = 0;
  // A file of which this home cannot recover a fragment without an absent disk, or 0.
  FileId blocked_file = 0;
  SF_FIELDS(rebuilt_bytes, remaining_bytes, blocked_file)
};

struct ServerStatus {
  ServerId server_id = 0;
  Incarnation incarnation = 0;
  ServerState state = ServerState::kStarting;
  std::uint64_t uptime_us = 0;  // The time base for rates between two replies.
  std::string metrics_address;  // Empty if the endpoint is disabled.
  std::uint32_t session_count = 0;
  std::string connection_error;  // Why it has recently refused connections; empty if it has not.
  std::uint64_t revoked_credit_count = 0;
  SpaceStatus space;
  FlowStatus writes;
  FlowStatus reads;
  DiskStatus disk;
  HandoffStatus handoff;
  RebuildStatus rebuild;
  SF_FIELDS(server_id, incarnation, state, uptime_us, metrics_address, session_count,
            connection_error, revoked_credit_count, space, writes, reads, disk, handoff, rebuild)
};

// Needs the cluster key. It is answered in every state, without disk I/O.
struct StatusRequest {
  static constexpr MessageType kType = 48;
  using Reply = ServerStatus;
  SF_FIELDS()
};

}  // namespace stripeflow
