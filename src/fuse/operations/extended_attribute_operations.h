#pragma once

#include "fuse/shard.h"

// The kernel asks for the access ACL in each permission check of a caller other than the owner, and
// drops its copy at each lookup and getattr. The mount answers with the ACL that came with the mode
// in its reply to those. User attributes are not cached. See journal/extended-attributes.md.
namespace stripeflow::mount {

// Answers a getxattr request that needs no shard, or returns false. Thread-safe.
bool TryGetExtendedAttribute(Mount& mount, fuse_req_t raw, FileId id, std::string_view name,
                             std::size_t max_size);
// With a `max_size` of 0, these reply with the size.
Task<Status> GetExtendedAttribute(Shard& shard, Request& request, FileId id, std::string name,
                                  std::size_t max_size);
Task<Status> ListExtendedAttributes(Shard& shard, Request& request, FileId id,
                                    std::size_t max_size);
Task<Status> SetExtendedAttribute(Shard& shard, Request& request,
                                  SetExtendedAttributeRequest update);

}  // namespace stripeflow::mount
