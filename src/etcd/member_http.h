#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "protocol/meta_position_messages.h"

// Blocking HTTPS requests to the client port of an etcd member. `address` is "host:port". A member
// that does not answer gives kMetaUnavailableError.
namespace stripeflow {

// Served by a member that is starting. The body is an encoded EtcdPosition.
inline constexpr const char* kEtcdPositionPath = "/stripeflow/position";

// Returns the member's `--quota-backend-bytes`, which etcd 3.4 reports only in its metrics.
Result<std::uint64_t> FetchEtcdQuota(const std::string& address,
                                     const std::string& certificate_directory);

Status PostEtcdPosition(const std::string& address, const std::string& certificate_directory,
                        const EtcdPosition& position);

}  // namespace stripeflow
