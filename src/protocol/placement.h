#pragma once

#include <map>
#include <span>
#include <vector>

#include "protocol/fragment.h"
#include "protocol/meta_membership_messages.h"

// Where the records of a file may be stored (I19). Clients and the reconciler share these rules.
namespace stripeflow {

// The failure domains of one file's server set. A member of a group occupies the domains of its
// home and its delegate, which may be the same.
class Placement {
 public:
  // Each server is a domain.
  Placement() = default;
  // A server set with too few domains also has one for each server.
  Placement(const ClusterView& view, const Layout& layout);

  // Servers refuse parity and size marks that were placed by an older one than they know.
  Revision revision() const { return revision_; }
  bool has_shared_domains() const { return !domains_.empty(); }

  DomainId GetDomain(ServerId server) const;
  std::size_t CountDomains(std::span<const ServerId> servers) const;
  // Returns `servers` and the others in their domains.
  std::vector<ServerId> ExpandToDomains(std::vector<ServerId> servers) const;
  // Returns the `candidates`, in order, that share no domain with `occupied`.
  std::vector<ServerId> ExcludeDomains(std::vector<ServerId> candidates,
                                       std::vector<ServerId> occupied) const;
  // Returns the `candidates` that can store a fragment of `home` and leave a domain for each
  // parity.
  std::vector<ServerId> ListDelegates(ServerId home, std::vector<ServerId> candidates) const;

 private:
  Revision revision_ = 0;
  std::size_t parity_count_ = 1;
  std::vector<std::pair<ServerId, DomainId>> domains_;  // By server.
};

// Checks that the parts of one group are in distinct domains.
class DomainOccupancy {
 public:
  explicit DomainOccupancy(const Placement& placement) : placement_(placement) {}

  // Adds a member that is stored on `location`, or a holder. Returns false if a domain was
  // occupied.
  bool Occupy(ServerId home, ServerId location);

 private:
  const Placement& placement_;
  std::vector<DomainId> domains_;
};

// Assigns members to groups, first fit.
class GroupPacker {
 public:
  explicit GroupPacker(std::size_t capacity) : capacity_(capacity) {}

  // Returns the index of the member's group, which is the number of groups so far for a new one.
  // The member takes `size` of that group's capacity.
  std::size_t AddMember(DomainId home, DomainId location, std::size_t size = 1);

 private:
  std::size_t capacity_;
  std::vector<std::size_t> group_sizes_;
  // No earlier group can take another member from that domain.
  std::map<DomainId, std::size_t> next_indexes_;
};

// Whether the servers of `layout`, apart from retired ones, have no domain for a copy beside those
// that parity covers. Each disk of such a file counts as a domain.
bool HasTooFewDomains(const ClusterView& view, const Layout& layout);

// Orders `servers` so that each domain is spread evenly, and neighbors differ in their domains.
std::vector<ServerId> InterleaveDomains(const ClusterView& view, std::vector<ServerId> servers);

// The parity of a write over all of `servers`, as a fraction of its data.
double GetParityFraction(const ClusterView& view, const std::vector<ServerId>& servers);

// Whether `server` shares its domain with other servers than its configuration says. Only servers
// with live disks split a domain.
bool NeedsDomainChange(const ClusterView& view, ServerId server);
// A change would end the protection that the repair of a lost domain relies on.
bool CanChangeDomains(const ClusterView& view);

}  // namespace stripeflow
