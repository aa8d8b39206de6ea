#include "fuse/permissions.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sys/stat.h>

#include <algorithm>

#include "fuse/caller.h"

namespace stripeflow::mount {
namespace {

// __FMODE_EXEC, which the kernel adds to the flags of the open in execve.
constexpr int kExecuteFlag = 0x20;
constexpr int kGroupShift = 3;
constexpr int kOwnerShift = 6;

Privileges GetPrivileges(const fuse_ctx& caller) {
  return ReadPrivileges(caller.pid)
      .value_or(Privileges{.capabilities = caller.uid == 0 ? UINT64_MAX : 0});
}

bool HasCapability(const Privileges& privileges, int capability) {
  return (privileges.capabilities >> capability & 1) != 0;
}

std::uint32_t GetRequiredBits(int flags) {
  if ((flags & kExecuteFlag) != 0) return S_IXOTH;
  const int access_mode = flags & O_ACCMODE;
  return (access_mode != O_WRONLY ? S_IROTH : 0) | (access_mode != O_RDONLY ? S_IWOTH : 0);
}

}  // namespace

Status CheckOpen(const fuse_ctx& caller, const Permissions& file, int flags) {
  const Privileges privileges = GetPrivileges(caller);
  const bool is_member =
      caller.gid == file.gid || std::ranges::count(privileges.supplementary_groups, file.gid) != 0;
  const int other_shift = is_member ? kGroupShift : 0;
  const std::uint32_t granted_bits =
      file.mode >> (caller.uid == file.uid ? kOwnerShift : other_shift);
  const std::uint32_t required_bits = GetRequiredBits(flags);
  if ((granted_bits & required_bits) == required_bits ||
      HasCapability(privileges, CAP_DAC_OVERRIDE) ||
      (required_bits == S_IROTH && HasCapability(privileges, CAP_DAC_READ_SEARCH))) {
    return {};
  }
  return MakeError(EACCES, "mode={:o} denies uid={} flags={:#x}", file.mode, caller.uid, flags);
}

Status CheckUpdate(const fuse_ctx& caller, const Permissions& file,
                   const SetAttributesRequest& update) {
  const bool changes_owner =
      update.uid.value_or(file.uid) != file.uid || update.gid.value_or(file.gid) != file.gid;
  const std::uint32_t mode = update.mode.value_or(file.mode);
  const bool changes_mode = (mode | (file.mode & (S_ISUID | S_ISGID))) != file.mode;
  if (caller.uid == file.uid || (!changes_owner && !changes_mode) ||
      HasCapability(GetPrivileges(caller), changes_owner ? CAP_CHOWN : CAP_FOWNER)) {
    return {};
  }
  return MakeError(EPERM, "uid={} does not own file={}", caller.uid, update.file);
}

}  // namespace stripeflow::mount
