#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"

// POSIX access control lists: see acl(5).
namespace stripeflow {

inline constexpr std::string_view kAccessAclName = "system.posix_acl_access";
inline constexpr std::string_view kDefaultAclName = "system.posix_acl_default";
// FUSE passes an ACL in one page.
inline constexpr std::size_t kMaxAclEntryCount = 511;

// With the values of Linux, in the order of the entries.
enum class AclTag : std::uint16_t {
  kOwner = 0x01,
  kUser = 0x02,
  kOwningGroup = 0x04,
  kGroup = 0x08,
  kMask = 0x10,
  kOther = 0x20,
};

struct AclEntry {
  AclTag tag = AclTag::kOwner;
  std::uint16_t permission_bits = 0;  // A set of R_OK, W_OK and X_OK.
  std::uint32_t id = UINT32_MAX;      // For kUser and kGroup.
  bool operator==(const AclEntry&) const = default;
  SF_FIELDS(tag, permission_bits, id)
};

// The entries that the mask limits: the named users, the owning group and the named groups. The
// mode has the other three, with the mask as its group bits, so a chmod changes no stored entry.
// Empty if there is no mask.
using MaskedAclEntries = std::vector<AclEntry>;

struct Acl {
  std::uint32_t mode = 0;  // At most 0777.
  MaskedAclEntries masked_entries;
  bool operator==(const Acl&) const = default;
  SF_FIELDS(mode, masked_entries)
};

inline bool IsAclName(std::string_view name) {
  return name == kAccessAclName || name == kDefaultAclName;
}

// These convert the value of an extended attribute. ParseAcl returns EINVAL where Linux does, and
// E2BIG for more than kMaxAclEntryCount entries.
Result<Acl> ParseAcl(std::string_view value);
std::string FormatAcl(const Acl& acl);

}  // namespace stripeflow
