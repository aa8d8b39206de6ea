#pragma once

#include <cstdint>

#include "net/credentials.h"
#include "protocol/layout.h"

namespace stripeflow {

// Lets the holder of one ticket read one file, and write it if `can_write`.
struct Capability {
  bool can_write = false;
  Mac mac{};
  SF_FIELDS(can_write, mac)
};

// Names the file of a request. Privileged sessions omit the capability.
struct FileReference {
  FileId id = 0;
  std::optional<Capability> capability;
  SF_FIELDS(id, capability)
};

Capability IssueCapability(const SecretKey& cluster_key, std::uint64_t ticket_id, FileId file,
                           bool can_write);

// Returns EACCES unless `ticket_id` is 0 or `file` has a sufficient capability for that ticket.
Status CheckCapability(const SecretKey& cluster_key, std::uint64_t ticket_id,
                       const FileReference& file, bool is_write);

}  // namespace stripeflow
