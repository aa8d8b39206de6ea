#include "fuse/connection/hidden_mount.h"

#include <fcntl.h>
#include <linux/mount.h>
#include <poll.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "fuse/connection/handshake.h"
#include "fuse/connection/hidden_directory.h"
#include "mount_protocol/mount_table.h"
#include "mount_protocol/private_descriptors.h"

namespace stripeflow::mount {
namespace {

// In the thread's descriptor table. Both are /dev/null at first.
constexpr int kDirectoryDescriptor = 0;
constexpr int kNullDescriptor = 1;

// Makes `descriptor` the root of a new, detached clone of the mount at `path`.
bool CloneMountTo(const char* path, int descriptor) {
  const long clone = ::syscall(SYS_open_tree, AT_FDCWD, path, OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC);
  if (clone < 0) return false;
  ::syscall(SYS_dup3, clone, descriptor, O_CLOEXEC);
  return ::syscall(SYS_close, clone) == 0;
}

// It sends no request. The result is invalid if the kernel refuses.
FileDescriptor CloneMount(const std::string& mount_point, dev_t device) {
  FileDescriptor root(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  if (!CloneMountTo(mount_point.c_str(), root.get())) {
    // This child has CAP_SYS_ADMIN for its copy of the mount table.
    const long child = ::syscall(SYS_clone, CLONE_FILES | CLONE_NEWUSER | CLONE_NEWNS, 0, 0, 0, 0);
    if (child == 0)
      ::syscall(SYS_exit_group, CloneMountTo(mount_point.c_str(), root.get()) ? 0 : 1);
    while (child > 0 && ::waitpid(static_cast<pid_t>(child), nullptr, __WALL) < 0 && errno == EINTR)
      continue;
  }
  const Result<dev_t> found = ReadDeviceNumber(fmt::format("/proc/self/fd/{}", root.get()));
  if (!found.ok() || *found != device) return {};
  return root;
}

bool MayBeMounted(dev_t device) {
  const Result<std::vector<MountEntry>> mounts = ListMounts();
  return !mounts.ok() ||
         std::ranges::count(*mounts, FormatDevice(device), &MountEntry::device) != 0;
}

}  // namespace

HiddenMount::HiddenMount(const std::string& mount_point, dev_t device)
    : mount_point_(mount_point), device_(device), stop_event_(::eventfd(0, EFD_CLOEXEC)) {
  const FileDescriptor root = CloneMount(mount_point, device);
  std::promise<std::string> path;
  std::future<std::string> result = path.get_future();
  thread_ = std::jthread(&HiddenMount::Run, this, root.get(), std::move(path));
  path_ = result.get();
}

HiddenMount::~HiddenMount() { ::eventfd_write(stop_event_.get(), 1); }

void HiddenMount::Run(int root_descriptor, std::promise<std::string> path) {
  ::pthread_setname_np(::pthread_self(), "sf-fuse-hidden");
  std::error_code error;
  const std::string thread = std::filesystem::read_symlink("/proc/thread-self", error);
  // If this process is killed, a lookup ends only when the FUSE device is closed.
  if (root_descriptor >= 0 && !error && KeepOnlyDescriptors({root_descriptor, stop_event_.get()})) {
    std::shared_ptr<const void> token = std::make_shared<char>();
    token_ = token;
    path.set_value(fmt::format("/proc/{}/fd/{}", thread, kDirectoryDescriptor));
    return KeepOpenUntilUnmount(root_descriptor, std::move(token));
  }
  spdlog::debug("cannot clone the mount, which needs CAP_SYS_ADMIN or a user namespace");
  const std::string public_path = fmt::format("{}/{}", mount_point_, GetHiddenDirectoryName());
  path.set_value(public_path);
  if (IsolateDescriptors()) FileDescriptor(::open(public_path.c_str(), O_PATH));
  EndStart();
}

void HiddenMount::EndStart() {
  is_starting_ = false;
  is_starting_.notify_all();
}

void HiddenMount::KeepOpenUntilUnmount(int root_descriptor, std::shared_ptr<const void> token) {
  constexpr int kRetryIntervalMs = 1000;
  constexpr int kTokenPollIntervalMs = 50;
  const FileDescriptor mount_table(::open("/proc/self/mountinfo", O_RDONLY));
  std::array<pollfd, 2> events = {{{stop_event_.get(), POLLIN}, {mount_table.get(), POLLPRI}}};
  bool is_open = false;
  while (events[0].revents == 0 && MayBeMounted(device_)) {
    if (!is_open) {
      const FileDescriptor directory(
          ::openat(root_descriptor, GetHiddenDirectoryName().c_str(), O_PATH));
      is_open = directory.is_valid() && ::dup2(directory.get(), kDirectoryDescriptor) >= 0;
      EndStart();
    }
    ::poll(events.data(), events.size(), is_open ? -1 : kRetryIntervalMs);
  }
  EndStart();
  token.reset();
  while (!token_.expired() && ::poll(events.data(), 1, kTokenPollIntervalMs) <= 0) continue;
  ::close(root_descriptor);
  ::dup2(kNullDescriptor, kDirectoryDescriptor);
  // No other thread may get the id in `path_`.
  while (::poll(events.data(), 1, -1) <= 0) continue;
}

}  // namespace stripeflow::mount
