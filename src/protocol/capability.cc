#include "protocol/capability.h"

namespace stripeflow {

Capability IssueCapability(const SecretKey& cluster_key, std::uint64_t ticket_id, FileId file,
                           bool can_write) {
  const std::array<std::uint64_t, 3> claims = {ticket_id, file, can_write ? 1U : 0U};
  return {can_write, ComputeMac(cluster_key, "capability", std::as_bytes(std::span(claims)))};
}

Status CheckCapability(const SecretKey& cluster_key, std::uint64_t ticket_id,
                       const FileReference& file, bool is_write) {
  if (ticket_id == 0) return {};
  const std::optional<Capability>& given = file.capability;
  if (given && (given->can_write || !is_write) &&
      AreMacsEqual(given->mac,
                   IssueCapability(cluster_key, ticket_id, file.id, given->can_write).mac)) {
    return {};
  }
  return MakeError(EACCES, "no valid {} capability for file={}", is_write ? "write" : "read",
                   file.id);
}

}  // namespace stripeflow
