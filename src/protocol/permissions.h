#pragma once

#include "base/result.h"
#include "protocol/extended_attribute_messages.h"

// The permission rules of Linux.
namespace stripeflow {

struct Permissions {
  static Permissions FromFile(const FileInfo& file) {
    return {file.mode,        file.uid,        file.gid, file.permission_version,
            file.acl_entries, file.default_acl};
  }

  std::uint32_t mode = 0;
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::uint64_t version = 0;
  MaskedAclEntries acl_entries;
  std::optional<Acl> default_acl;
};

// Returns the ACLs of `file` as extended attributes.
ExtendedAttributes ListAcls(const Permissions& file);

// Returns EACCES unless `caller` has `required_bits`, a set of R_OK, W_OK and X_OK.
Status CheckAccess(const Caller& caller, const Permissions& file, std::uint32_t required_bits);
bool IsMember(const Caller& caller, std::uint32_t gid);
// Returns EPERM unless `caller` owns `file` or has CAP_FOWNER.
Status CheckOwner(const Caller& caller, const FileInfo& file);
// Whether `caller` may add an entry to `directory`.
Status CheckEntryCreation(const Caller& caller, const FileInfo& directory);
// Whether `caller` may remove or replace the entry of `file` in `directory`.
Status CheckEntryRemoval(const Caller& caller, const FileInfo& directory, const FileInfo& file);
// Anyone may clear the set-user-ID and set-group-ID bits, because every write does.
Status CheckUpdate(const Caller& caller, const FileInfo& file, const SetAttributesRequest& update);
// Whether `caller` may set or remove a user attribute.
Status CheckUserAttributeChange(const Caller& caller, const FileInfo& file);
// Whether `file` may have the set-group-ID bit when `caller` chooses its mode.
bool MaySetGroupId(const Caller& caller, const FileInfo& file);
// Gives the new `file` the write-behind of `directory`. Applies its set-group-ID bit, and its
// default ACL or else the umask of `request`.
void InheritAttributes(const FileInfo& directory, const CreateRequest& request, FileInfo& file);

}  // namespace stripeflow
