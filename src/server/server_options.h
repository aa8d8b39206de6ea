#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "net/credentials.h"
#include "protocol/data_messages.h"

namespace stripeflow {

// Bounds and timeouts of the flow protocol.
struct FlowOptions {
  // The preallocated receive buffers. An eighth of them is reserved for parity flows.
  std::size_t write_pool_size = 64 * kMiB;
  // Read data that is being loaded or waits for a socket. Keep it below the store's cache size.
  std::size_t read_pool_size = 32 * kMiB;
  // The most buffers that one flow holds.
  std::uint32_t ring_depth = kDefaultRingDepth;
  // Bounds on admitted flows, for each direction. A request past either gets Busy.
  std::size_t max_flow_count = 16384;
  std::size_t max_flow_count_per_session = 512;
  // While other flows wait for buffers, credits that stay unused for this long are revoked.
  Duration credit_timeout = 500ms;
};

struct ServerOptions {
  ServerId server_id = 0;
  std::string listen_address = "127.0.0.1:0";
  // The address that clients use. Empty stands for the bound address, and port 0 for its port.
  std::string advertised_address;
  std::vector<std::string> meta_addresses;
  SecretKey cluster_key{};
  // Takes over `server_id` from another disk or host, once that process's lease has expired.
  bool is_replacement = false;
  // Only reported in ServerStatus; the endpoint itself is a MetricsEndpoint.
  std::string metrics_address;
  // A connection is closed after this long without progress in the middle of a frame.
  Duration stall_timeout = 20s;
  FlowOptions flows;
};

}  // namespace stripeflow
