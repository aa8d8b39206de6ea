#include "fuse/callers/first_lookup.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <span>

#include "base/file_descriptor.h"

namespace stripeflow::mount {
namespace {

constexpr int kMaxSymlinkCount = 8;

using NameSpan = std::span<const std::string_view>;

std::string JoinNames(NameSpan names) { return fmt::format("{}", fmt::join(names, "/")); }

FileDescriptor OpenBase(pid_t thread_id, const std::string& path, int base_descriptor) {
  const std::string name = path.starts_with('/')         ? "root"
                           : base_descriptor == AT_FDCWD ? "cwd"
                                                         : fmt::format("fd/{}", base_descriptor);
  return FileDescriptor(
      ::open(fmt::format("/proc/{}/{}", thread_id, name).c_str(), O_PATH | O_CLOEXEC));
}

// Opens the longest prefix of `names` that needs no lookup, and follows no symbolic link or "..".
// Returns its name count too.
std::pair<FileDescriptor, std::size_t> OpenCachedPrefix(FileDescriptor base, NameSpan names) {
  const open_how how{.flags = O_PATH | O_NOFOLLOW | O_CLOEXEC,
                     .resolve = RESOLVE_CACHED | RESOLVE_NO_SYMLINKS};
  for (std::size_t count = std::ranges::find(names, "..") - names.begin(); count != 0; --count) {
    FileDescriptor file(static_cast<int>(::syscall(
        SYS_openat2, base.get(), JoinNames(names.first(count)).c_str(), &how, sizeof(how))));
    if (file.is_valid()) return {std::move(file), count};
  }
  return {std::move(base), 0};
}

// The result is empty after a failure, and for a link in /proc, whose text need not be its target.
std::string ReadLinkTarget(const FileDescriptor& link) {
  struct statfs file_system {};
  if (::fstatfs(link.get(), &file_system) != 0 || file_system.f_type == PROC_SUPER_MAGIC) return {};
  std::string target(PATH_MAX, '\0');
  target.resize(std::max<ssize_t>(::readlinkat(link.get(), "", target.data(), target.size()), 0));
  return target;
}

}  // namespace

std::optional<PathReference> FindFirstLookup(pid_t thread_id, const PathCall& call, dev_t device) {
  // RESOLVE_IN_ROOT gives an absolute path another base.
  if (call.registers[0] == SYS_openat2) return std::nullopt;
  std::string path = call.path;
  for (int symlink_count = 0; symlink_count <= kMaxSymlinkCount; ++symlink_count) {
    const std::vector<std::string_view> names = SplitPath(path);
    const auto [file, count] =
        OpenCachedPrefix(OpenBase(thread_id, path, call.base_descriptor), names);
    struct statx attributes {};
    if (::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO,
                &attributes) != 0) {
      return std::nullopt;
    }
    if (makedev(attributes.stx_dev_major, attributes.stx_dev_minor) == device) {
      if (count == names.size() || names[count] == "..") return std::nullopt;
      return PathReference{attributes.stx_ino, std::string(names[count])};
    }
    if (count == 0 || !S_ISLNK(attributes.stx_mode)) return std::nullopt;
    const std::string target = ReadLinkTarget(file);
    if (target.empty()) return std::nullopt;
    const std::filesystem::path parent = path.substr(0, names[count - 1].data() - path.data());
    path =
        fmt::format("{}/{}", (parent / target).native(), JoinNames(NameSpan(names).subspan(count)));
  }
  return std::nullopt;
}

}  // namespace stripeflow::mount
