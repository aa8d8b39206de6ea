#include "fuse/access/permissions.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <sstream>
#include <utility>

#include "base/text_file.h"
#include "fuse/callers/caller.h"

namespace stripeflow::mount {
namespace {

// __FMODE_EXEC, which the kernel adds to the flags of the open in execve.
constexpr int kExecuteFlag = 0x20;
constexpr IdRange kAllIds{0, UINT32_MAX};

// `map_name` is "uid_map" or "gid_map". See user_namespaces(7).
std::vector<IdRange> ReadMappedIds(pid_t thread_id, std::string_view map_name) {
  const auto read_map = [&](const std::string& process) {
    const Result<std::string> text = ReadTextFile(fmt::format("/proc/{}/{}", process, map_name));
    return text.ok() ? *text : std::string();
  };
  const std::string text = read_map(std::to_string(thread_id));
  // Within the mount's own namespace, the second column has the ids of the parent namespace.
  if (text == read_map("self")) return {kAllIds};
  std::vector<IdRange> ranges;
  std::istringstream lines(text);
  std::uint32_t inner_id = 0;
  for (IdRange range; lines >> inner_id >> range.first_id >> range.count;) ranges.push_back(range);
  return ranges;
}

std::uint32_t GetRequiredBits(int flags) {
  if ((flags & kExecuteFlag) != 0) return X_OK;
  const int access_mode = flags & O_ACCMODE;
  const bool writes = access_mode != O_RDONLY || (flags & O_TRUNC) != 0;
  return (access_mode != O_WRONLY ? R_OK : 0) | (writes ? W_OK : 0);
}

}  // namespace

Caller DescribeCaller(const fuse_ctx& context) {
  Caller caller{.uid = context.uid, .gid = context.gid};
  std::optional<Privileges> privileges = ReadPrivileges(context.pid);
  // nfsd and overlayfs make requests with other credentials than those in /proc.
  if (!privileges || privileges->file_system_uid != context.uid) {
    caller.has_unknown_groups = true;
    caller.capabilities = context.uid == 0 ? UINT64_MAX : 0;
    caller.mapped_uids = caller.mapped_gids = {kAllIds};
    return caller;
  }
  caller.supplementary_groups = std::move(privileges->supplementary_groups);
  caller.capabilities = privileges->capabilities;
  if (caller.capabilities != 0) {
    caller.mapped_uids = ReadMappedIds(context.pid, "uid_map");
    caller.mapped_gids = ReadMappedIds(context.pid, "gid_map");
  }
  return caller;
}

bool HaveEqualOwnership(const Permissions& left, const Permissions& right) {
  return left.uid == right.uid && left.gid == right.gid &&
         ((left.mode ^ right.mode) & S_ISVTX) == 0;
}

Status CheckOpen(const fuse_ctx& context, const Permissions& file, int flags,
                 bool accepts_unknown_caller) {
  Caller caller = DescribeCaller(context);
  if (std::exchange(caller.has_unknown_groups, false) && accepts_unknown_caller) return {};
  return CheckAccess(caller, file, GetRequiredBits(flags));
}

}  // namespace stripeflow::mount
