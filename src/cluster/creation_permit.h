#pragma once

#include <string>

#include "base/result.h"

// A file beside etcd's certificates, by which the command that generates a configuration lets a
// metadata service create the cluster once. It is not on etcd's disk, so it does not return when
// that disk is lost or unmounted.
namespace stripeflow {

// The permit is valid only once `server_count` storage servers have reported empty disks.
Status WriteCreationPermit(const std::string& certificate_directory, std::size_t server_count);

// Succeeds only if this call has durably removed a permit for at most `empty_server_count` servers.
Status ConsumeCreationPermit(const std::string& certificate_directory,
                             std::size_t empty_server_count);

// ENOENT if there is no permit.
Status RemoveCreationPermit(const std::string& certificate_directory);

}  // namespace stripeflow
