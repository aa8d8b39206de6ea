#include "protocol/permissions.h"

#include <linux/capability.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <span>

namespace stripeflow {
namespace {

constexpr int kGroupShift = 3;
constexpr int kOwnerShift = 6;

bool IsMapped(const std::vector<IdRange>& ranges, std::uint32_t id) {
  return std::ranges::any_of(ranges, [&](const IdRange& range) {
    return id >= range.first_id && id - range.first_id < range.count;
  });
}

bool HasCapability(const Caller& caller, const Permissions& file, int capability) {
  return (caller.capabilities >> capability & 1) != 0 && IsMapped(caller.mapped_uids, file.uid) &&
         IsMapped(caller.mapped_gids, file.gid);
}

bool MayBeMember(const Caller& caller, std::uint32_t gid) {
  return caller.has_unknown_groups || IsMember(caller, gid);
}

bool GrantsAccess(const Caller& caller, const Permissions& file, std::uint32_t required_bits) {
  const auto has_bits = [&](int shift) {
    return (file.mode >> shift & required_bits) == required_bits;
  };
  if (caller.uid == file.uid) return has_bits(kOwnerShift);
  // Linux ignores an ACL whose mask is empty.
  const bool uses_acl = !file.acl_entries.empty() && (file.mode & S_IRWXG) != 0;
  static constexpr AclEntry kOwningGroup{AclTag::kOwningGroup, S_IRWXO};
  bool is_in_group_class = false;
  for (const AclEntry& entry : uses_acl ? file.acl_entries : std::span(&kOwningGroup, 1)) {
    const bool is_granted =
        (entry.permission_bits & required_bits) == required_bits && has_bits(kGroupShift);
    if (entry.tag == AclTag::kUser) {
      if (entry.id == caller.uid) return is_granted;
      continue;
    }
    const std::uint32_t gid = entry.tag == AclTag::kGroup ? entry.id : file.gid;
    if (is_granted && MayBeMember(caller, gid)) return true;
    is_in_group_class |= IsMember(caller, gid);
  }
  return !is_in_group_class && has_bits(0);
}

void InheritGroup(const FileInfo& directory, const std::optional<Caller>& caller, FileInfo& file) {
  file.gid = directory.gid;
  if (file.type == FileType::kDirectory) {
    file.mode |= S_ISGID;
  } else if ((file.mode & S_IXGRP) != 0 && caller && !MaySetGroupId(*caller, file)) {
    file.mode &= ~S_ISGID;
  }
}

Status CheckOwnerUpdate(const Caller& caller, const FileInfo& file,
                        const SetAttributesRequest& update) {
  const std::uint32_t uid = update.uid.value_or(file.uid);
  const std::uint32_t gid = update.gid.value_or(file.gid);
  const bool is_group_allowed =
      gid == file.gid || (caller.uid == file.uid && MayBeMember(caller, gid));
  if ((uid == file.uid && is_group_allowed) ||
      HasCapability(caller, Permissions::FromFile(file), CAP_CHOWN)) {
    return {};
  }
  return MakeError(EPERM, "uid={} cannot give file={} to uid={} gid={}", caller.uid, file.id, uid,
                   gid);
}

}  // namespace

ExtendedAttributes ListAcls(const Permissions& file) {
  ExtendedAttributes acls;
  if (!file.acl_entries.empty()) {
    acls.push_back(
        {std::string(kAccessAclName), FormatAcl({file.mode & ACCESSPERMS, file.acl_entries})});
  }
  if (file.default_acl)
    acls.push_back({std::string(kDefaultAclName), FormatAcl(*file.default_acl)});
  return acls;
}

Status CheckAccess(const Caller& caller, const Permissions& file, std::uint32_t required_bits) {
  if (GrantsAccess(caller, file, required_bits) || HasCapability(caller, file, CAP_DAC_OVERRIDE) ||
      (required_bits == R_OK && HasCapability(caller, file, CAP_DAC_READ_SEARCH))) {
    return {};
  }
  return MakeError(EACCES, "mode={:o} denies uid={} required_bits={:o}", file.mode, caller.uid,
                   required_bits);
}

bool IsMember(const Caller& caller, std::uint32_t gid) {
  return caller.gid == gid || std::ranges::count(caller.supplementary_groups, gid) != 0;
}

Status CheckOwner(const Caller& caller, const FileInfo& file) {
  if (caller.uid == file.uid || HasCapability(caller, Permissions::FromFile(file), CAP_FOWNER)) {
    return {};
  }
  return MakeError(EPERM, "uid={} does not own file={}", caller.uid, file.id);
}

Status CheckEntryCreation(const Caller& caller, const FileInfo& directory) {
  return CheckAccess(caller, Permissions::FromFile(directory), W_OK | X_OK);
}

Status CheckEntryRemoval(const Caller& caller, const FileInfo& directory, const FileInfo& file) {
  SF_RETURN_IF_ERROR(CheckEntryCreation(caller, directory));
  if ((directory.mode & S_ISVTX) == 0 || caller.uid == directory.uid) return {};
  return CheckOwner(caller, file);
}

Status CheckUpdate(const Caller& caller, const FileInfo& file, const SetAttributesRequest& update) {
  SF_RETURN_IF_ERROR(CheckOwnerUpdate(caller, file, update));
  const std::uint32_t mode = update.mode.value_or(file.mode);
  if ((mode | (file.mode & (S_ISUID | S_ISGID))) != file.mode || update.striping ||
      update.uses_write_behind.has_value()) {
    return CheckOwner(caller, file);
  }
  if (!update.access_time_ns && !update.modification_time_ns) return {};
  Status status = CheckOwner(caller, file);
  if (status.ok() || !update.has_current_times) return status;
  return CheckAccess(caller, Permissions::FromFile(file), W_OK);
}

Status CheckUserAttributeChange(const Caller& caller, const FileInfo& file) {
  if (file.type == FileType::kDirectory && (file.mode & S_ISVTX) != 0)
    SF_RETURN_IF_ERROR(CheckOwner(caller, file));
  return CheckAccess(caller, Permissions::FromFile(file), W_OK);
}

bool MaySetGroupId(const Caller& caller, const FileInfo& file) {
  return MayBeMember(caller, file.gid) ||
         HasCapability(caller, Permissions::FromFile(file), CAP_FSETID);
}

void InheritAttributes(const FileInfo& directory, const CreateRequest& request, FileInfo& file) {
  file.uses_write_behind = directory.uses_write_behind;
  if ((directory.mode & S_ISGID) != 0) InheritGroup(directory, request.caller, file);
  if (file.type == FileType::kSymlink) return;
  const Acl acl = directory.default_acl.value_or(Acl{~request.umask & ACCESSPERMS});
  file.mode &= acl.mode | ~ACCESSPERMS;
  file.acl_entries = acl.masked_entries;
  if (file.type == FileType::kDirectory) file.default_acl = directory.default_acl;
}

}  // namespace stripeflow
