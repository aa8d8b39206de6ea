#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "etcd/leader_selector.h"
#include "protocol/etcd_progress_messages.h"

// Blocking HTTPS requests to the client port of an etcd member. `address` is "host:port". A member
// that does not answer gives kMetaUnavailableError.
namespace stripeflow {

// Served by a member that is starting. The body is an encoded EtcdProgress.
inline constexpr const char* kEtcdProgressPath = "/stripeflow/position";

// What etcd 3.4 reports only in its metrics.
struct EtcdMetrics {
  std::uint64_t quota = 0;  // The member's `--quota-backend-bytes`.
  FlushTotals log_flushes;
};

Result<EtcdMetrics> FetchEtcdMetrics(const std::string& address,
                                     const std::string& certificate_directory);

Status PostEtcdProgress(const std::string& address, const std::string& certificate_directory,
                        const EtcdProgress& progress);

}  // namespace stripeflow
