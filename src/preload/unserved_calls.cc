#include "preload/unserved_calls.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/un.h>

#include <algorithm>
#include <charconv>
#include <climits>
#include <cstdlib>
#include <cstring>
#include <span>

#include "mount_protocol/job_message.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

constexpr int kMaxSymlinkCount = 40;  // MAXSYMLINKS of Linux.
constexpr std::uint64_t kRootInode = 1;

using PathBuffer = std::array<char, PATH_MAX>;

// An entry of kJobVariable.
struct VariableEntry {
  std::uint64_t number = 0;
  const char* text = nullptr;
};

// The program may change its environment, so these are set once, at load time.
std::array<char, kMaxJobVariableSize + 1> variable_text;
std::array<VariableEntry, kMaxJobVariableSize / 4> variable_entries;
std::span<const VariableEntry> mounts;

[[gnu::constructor]] void ParseJobVariable() {
  const char* const value = std::getenv(kJobVariable);
  if (value == nullptr) return;
  std::strncpy(variable_text.data(), value, kMaxJobVariableSize);
  char* rest = variable_text.data();
  for (std::size_t index = 0; rest != nullptr && index < variable_entries.size(); ++index) {
    char* separator = nullptr;
    const std::uint64_t number = std::strtoull(::strsep(&rest, "\t"), &separator, 10);
    if (*separator != ' ') return;
    variable_entries[index] = {number, separator + 1};
    mounts = {&variable_entries[1], index};
  }
}

// It sends the file system no request. After a failure, all fields are 0.
struct statx ReadCachedAttributes(int directory, const char* path) {
  struct statx attributes {};
  ::syscall(SYS_statx, directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT,
            STATX_INO, &attributes);
  return attributes;
}

dev_t GetDevice(const struct statx& attributes) {
  return makedev(attributes.stx_dev_major, attributes.stx_dev_minor);
}

bool MayBeUnmounted(const VariableEntry& mount) {
  errno = 0;
  const struct statx attributes = ReadCachedAttributes(AT_FDCWD, mount.text);
  // The caller cannot reach the directory below the mount either.
  if (errno == EACCES) return false;
  // Unlike other file systems with this root inode, a mount reports one link for a directory.
  const bool is_remounted = attributes.stx_ino == kRootInode && attributes.stx_nlink == 1;
  return GetDevice(attributes) != mount.number && !is_remounted;
}

bool IsConnectionError(int error) { return error == ENOTCONN || error == ECONNABORTED; }

// Sets `path` to that of `directory`, which is empty for the root directory or after a failure.
void ReadDirectoryPath(int directory, PathBuffer& path) {
  if (directory == AT_FDCWD) {
    ::syscall(SYS_getcwd, path.data(), path.size());
  } else {
    std::array<char, 48> link{"/proc/thread-self/fd/"};
    std::to_chars(link.data() + std::strlen(link.data()), &link.back(), directory);
    ::syscall(SYS_readlinkat, AT_FDCWD, link.data(), path.data(), path.size() - 1);
  }
  if (path[1] == '\0') path[0] = '\0';
}

// Appends `path` to the canonical `resolved`, and follows its symbolic links. It stops at the first
// of `mounts`, which it returns, or at the first name that it cannot look up.
const VariableEntry* ResolveUpToMount(const char* path, PathBuffer& resolved) {
  // The unresolved names are at its end, so that a link's target can be put before them.
  PathBuffer names{};
  const std::size_t path_size = ::strnlen(path, names.size() - 1);
  char* name = std::copy_backward(path, path + path_size, &names.back());
  std::size_t size = std::strlen(resolved.data());
  for (int link_count = 0; link_count <= kMaxSymlinkCount; resolved[size] = '\0') {
    for (const VariableEntry& mount : mounts) {
      if (IsPathWithin({resolved.data(), size}, mount.text)) return &mount;
    }
    name += std::strspn(name, "/");
    const std::string_view component(name, std::strcspn(name, "/"));
    name += component.size();
    if (component.empty() || size + 1 + component.size() >= resolved.size()) break;
    if (component == "..") {
      while (size != 0 && resolved[--size] != '/') continue;
    }
    if (component == "." || component == "..") continue;
    resolved[size] = '/';
    *std::ranges::copy(component, &resolved[size + 1]).out = '\0';
    const long target_size =
        ::syscall(SYS_readlinkat, AT_FDCWD, resolved.data(), names.data(), name - names.data());
    if (target_size < 0 && errno != EINVAL) break;
    if (target_size < 0) {
      size += 1 + component.size();
      continue;
    }
    ++link_count;
    if (names[0] == '/') size = 0;
    name -= target_size;
    std::memmove(name, names.data(), target_size);
  }
  return nullptr;
}

void SendToJob(JobMessage& message) {
  const auto [secret, job_name] = variable_entries[0];
  message.secret = secret;
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t name_size = ::strnlen(job_name, sizeof(address.sun_path) - 1);
  std::copy_n(job_name, name_size, address.sun_path + 1);
  const long socket = ::syscall(SYS_socket, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
  ::syscall(SYS_connect, socket, &address, offsetof(sockaddr_un, sun_path) + 1 + name_size);
  ::syscall(SYS_sendto, socket, &message, sizeof(message), MSG_NOSIGNAL, nullptr, 0);
  ::syscall(SYS_close, socket);
}

// It is not inlined, so that its buffers take no stack space while all mounts are intact.
[[gnu::noinline]] void ResolveAndReport(int directory, const char* path, int error) {
  JobMessage message{.type = IsConnectionError(error) ? JobMessageType::kUnservedCall
                                                      : JobMessageType::kCallWithoutMount};
  PathBuffer resolved{};
  if (path[0] != '/') {
    ReadDirectoryPath(directory, resolved);
    message.device = GetDevice(ReadCachedAttributes(directory, ""));
  }
  const VariableEntry* const mount = ResolveUpToMount(path, resolved);
  if (!IsConnectionError(error) && (mount == nullptr || !MayBeUnmounted(*mount))) return;
  std::copy_n(resolved.begin(), message.text.size(), message.text.begin());
  SendToJob(message);
}

}  // namespace

void ReportIfUnserved(int directory, const char* path, int error) {
  // After these errors, `path` may not be readable.
  if (path == nullptr || error == EFAULT || error == EINVAL || error == ENOSYS) return;
  if (variable_entries[0].text == nullptr) return;
  const ErrnoGuard errno_guard;
  if (IsConnectionError(error) || std::ranges::any_of(mounts, MayBeUnmounted)) {
    ResolveAndReport(directory, path, error);
  }
}

void ReportRefusedTruncate(const char* path) {
  if (variable_entries[0].text == nullptr) return;
  const ErrnoGuard errno_guard;
  JobMessage message{JobMessageType::kRefusedTruncate,
                     GetDevice(ReadCachedAttributes(AT_FDCWD, path))};
  SendToJob(message);
}

}  // namespace stripeflow::preload
