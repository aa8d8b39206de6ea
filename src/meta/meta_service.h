#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/event_loop.h"
#include "etcd/key_value_store.h"
#include "meta/placement/pool_limits.h"
#include "monitoring/metric_list.h"
#include "net/credentials.h"
#include "net/network.h"
#include "protocol/meta_messages.h"

namespace stripeflow {

// Longer than a reboot, so that a host that restarts is not rebuilt.
inline constexpr Duration kDefaultRebuildDelay = 10min;

struct MetaServiceOptions {
  std::string listen_address;
  SecretKey cluster_key{};
  // The first service of a cluster stores these; unset ones get the defaults of ClusterSettings.
  // A later service refuses to start if one that is set differs from the stored value.
  std::optional<Redundancy> redundancy;
  std::uint8_t parity_count = 1;  // Counts as set if `redundancy` is.
  std::optional<std::uint32_t> chunk_size;
  std::optional<std::uint32_t> version_lifetime_ms;
  std::optional<std::uint32_t> lease_duration_ms;
  // These are not stored. Give all services of a cluster the same values.
  bool has_failover = true;                       // Ignored without parity.
  Duration rebuild_delay = kDefaultRebuildDelay;  // From a failover to the start of the rebuild.
  PoolLimits pool_limits;
  // Whether each live storage server has an EtcdProgressKeeper, which a change must wait for.
  bool expects_progress_keepers = false;
  // The event log is compacted when more events than this are older than a lease duration.
  std::uint32_t max_event_count = 16384;
  // If set, an empty store becomes a new cluster only after a success of this, and only if no
  // storage server knows an earlier cluster.
  std::function<Status(std::size_t empty_server_count)> authorize_creation;
};

// A metadata service. All state is in the store, so any number of them can run at once and any of
// them can be destroyed at any time.
class MetaService {
 public:
  // Starts listening, waits until the store answers, and initializes or checks the cluster's
  // settings and format version. The arguments must outlive the service.
  static Task<Result<std::unique_ptr<MetaService>>> Create(EventLoop& loop, Network& network,
                                                           KeyValueDatabase& store,
                                                           MetaServiceOptions options);
  virtual ~MetaService() = default;

  virtual std::string GetAddress() const = 0;
  virtual MetricList CollectMetrics() const = 0;
};

}  // namespace stripeflow
