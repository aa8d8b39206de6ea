#pragma once

#include "base/result.h"
#include "protocol/meta_namespace_messages.h"

// The permission rules of Linux, without access control lists.
namespace stripeflow {

struct Permissions {
  static Permissions FromFile(const FileInfo& file) {
    return {file.mode, file.uid, file.gid, file.permission_version};
  }

  std::uint32_t mode = 0;
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::uint64_t version = 0;
};

// Returns EACCES unless `caller` has `required_bits`, a set of R_OK, W_OK and X_OK.
Status CheckAccess(const Caller& caller, const Permissions& file, std::uint32_t required_bits);
// Returns EPERM unless `caller` owns `file` or has CAP_FOWNER.
Status CheckOwner(const Caller& caller, const FileInfo& file);
// Whether `caller` may add an entry to `directory`.
Status CheckEntryCreation(const Caller& caller, const FileInfo& directory);
// Whether `caller` may remove or replace the entry of `file` in `directory`.
Status CheckEntryRemoval(const Caller& caller, const FileInfo& directory, const FileInfo& file);
// Anyone may clear the set-user-ID and set-group-ID bits, because every write does.
Status CheckUpdate(const Caller& caller, const FileInfo& file, const SetAttributesRequest& update);
// Whether `file` may have the set-group-ID bit when `caller` chooses its mode.
bool MaySetGroupId(const Caller& caller, const FileInfo& file);
// Gives the new `file` the write-behind of `directory`, and applies its set-group-ID bit.
void InheritAttributes(const FileInfo& directory, const std::optional<Caller>& caller,
                       FileInfo& file);

}  // namespace stripeflow
