#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "net/credentials.h"
#include "protocol/data_messages.h"
#include "protocol/etcd_progress_messages.h"
#include "protocol/rebuild_reserve.h"

namespace stripeflow {

class SnapshotFile;

// Bounds and timeouts of the flow protocol.
inline constexpr std::uint32_t kMaxRingDepth = 64;

struct FlowOptions {
  // The preallocated receive buffers. An eighth of them is reserved for parity flows.
  std::size_t write_pool_size = 64 * kMiB;
  // Read data that is being loaded or waits for a socket. Keep it below the store's cache size.
  std::size_t read_pool_size = 64 * kMiB;
  // The most buffers that one flow holds.
  std::uint32_t ring_depth = kDefaultRingDepth;
  // Bounds on admitted flows, for each direction. A request past either gets Busy.
  std::size_t max_flow_count = 16384;
  std::size_t max_flow_count_per_session = 512;
  // While other flows wait for buffers, credits that stay unused for this long are revoked.
  Duration credit_timeout = 500ms;
};

inline constexpr std::size_t kMinPoolChunkCount = 8;

// Returns EINVAL if `options` cannot work with the cluster's `chunk_size`.
Status ValidateFlowOptions(const FlowOptions& options, std::size_t chunk_size);

struct ServerOptions {
  bool IsActing() const { return acting_owner != kNoServer; }

  ServerId server_id = 0;
  // For the acting owner of shard `server_id`: the id of the server in whose process it runs.
  ServerId acting_owner = kNoServer;
  // How often StorageServer::Run has returned kShardMovedError in this process.
  std::uint32_t absence_count = 0;
  // The highest log position that the disk had at the end of an earlier run in this process.
  LogPosition previous_position = 0;
  // How many recent ones of those runs ended because the server was too slow or unreachable.
  std::uint32_t delayed_return_count = 0;
  std::string listen_address = "127.0.0.1:0";
  // The address that clients use. Empty stands for the bound address, and port 0 for its port.
  std::string advertised_address;
  std::vector<std::string> meta_addresses;
  SecretKey cluster_key{};
  // Servers with the same name may be lost together (I19).
  std::string failure_domain;
  std::string domain_boot_id;  // See RegisterRequest.
  // Refuses to start unless the cluster already has `server_id`.
  bool is_replacement = false;
  // Admits a stale disk whose loss no parity covers. The lost data then reads as EIO.
  bool accepts_data_loss = false;
  // DirectoryStore::lock_id. A restart with the same value need not wait for the old lease to
  // expire.
  std::string lock_id;
  // The latest that this process knows; EtcdProgressKeeper updates it.
  std::shared_ptr<const EtcdChange> last_etcd_change = std::make_shared<EtcdChange>();
  // Required, except for an acting owner. It must outlive the server.
  SnapshotFile* snapshot_file = nullptr;
  // Only tests clear it, to exercise the catch-up after a rollback that no peer reveals.
  bool queries_peer_positions = true;
  // Only reported in ServerStatus; the endpoint itself is a MetricsEndpoint.
  std::string metrics_address;
  // The silence after which the shard may fail over; see ShortLease. Zero selects the default.
  Duration failover_timeout{};
  // Further connections are closed at once.
  std::size_t max_session_count = 65536;
  // A connection is closed after this long without progress in the middle of a frame.
  Duration stall_timeout = 20s;
  FlowOptions flows;
  ReservePolicy reserve_policy = ReservePolicy::kAuto;
  // The share of the disk's bytes that rebuilds get beside a job. Where reads and writes have
  // separate limits, 40 makes them five times as fast and costs a checkpoint little. Where they
  // share one, the job loses the whole share. See journal/rebuild-floor.md.
  std::uint32_t rebuild_percent = 7;
  // The most fragments per home in one step of a catch-up, rebuild or reconciliation.
  std::size_t scan_page_size = 512;
};

}  // namespace stripeflow
