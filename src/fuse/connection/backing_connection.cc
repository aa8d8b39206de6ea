#include "fuse/connection/backing_connection.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <linux/mount.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/scope_exit.h"
#include "mount_protocol/private_descriptors.h"

namespace stripeflow::mount {
namespace {

constexpr std::size_t kReaderThreadCount = 2;

// fuse_backing_map and its two ioctls, of Linux 6.9.
struct BackingMap {
  std::int32_t descriptor = -1;
  std::uint32_t flags = 0;
  std::uint64_t padding = 0;
};
constexpr unsigned kFuseIoctlType = 229;
constexpr unsigned long kOpenBackingIoctl = _IOW(kFuseIoctlType, 1, BackingMap);
constexpr unsigned long kCloseBackingIoctl = _IOW(kFuseIoctlType, 2, std::uint32_t);

// Returns the root directory of a new file system for `device`.
Result<FileDescriptor> CreateDetachedMount(int device) {
  const FileDescriptor context(static_cast<int>(::syscall(SYS_fsopen, "fuse", FSOPEN_CLOEXEC)));
  const auto configure = [&](fsconfig_command command, const char* key, const char* value) {
    return ::syscall(SYS_fsconfig, context.get(), command, key, value, 0) == 0;
  };
  const auto set_number = [&](const char* key, std::int64_t value) {
    return configure(FSCONFIG_SET_STRING, key, std::to_string(value).c_str());
  };
  if (!context.is_valid() || !set_number("fd", device) || !set_number("user_id", ::geteuid()) ||
      !set_number("group_id", ::getegid()) ||
      !configure(FSCONFIG_SET_STRING, "rootmode", "40000") ||
      !configure(FSCONFIG_SET_FLAG, "allow_other", nullptr) ||
      !configure(FSCONFIG_CMD_CREATE, nullptr, nullptr)) {
    return MakeSystemError("create a FUSE file system");
  }
  FileDescriptor root(
      static_cast<int>(::syscall(SYS_fsmount, context.get(), FSMOUNT_CLOEXEC, MOUNT_ATTR_NOATIME)));
  if (!root.is_valid()) return MakeSystemError("fsmount");
  return root;
}

}  // namespace

Result<std::unique_ptr<BackingConnection>> BackingConnection::Create(Session session) {
  const int device = ::open("/dev/fuse", O_RDWR | O_CLOEXEC);
  // With such a path, libfuse only takes ownership of the descriptor.
  if (device < 0 ||
      fuse_session_mount(session.get(), fmt::format("/dev/fd/{}", device).c_str()) != 0)
    return MakeSystemError("open /dev/fuse");
  std::unique_ptr<BackingConnection> backing(new BackingConnection(std::move(session)));
  SF_ASSIGN_OR_RETURN(backing->root_, CreateDetachedMount(device));
  SF_RETURN_IF_ERROR(AnswerInitRequest(backing->session_.get(), {}));
  // This path also works for a thread with its own descriptor table.
  const std::string root_path = fmt::format("/proc/self/fd/{}", backing->root_.get());
  SF_ASSIGN_OR_RETURN(const dev_t device_number, ReadDeviceNumber(root_path));
  backing->cloned_device_ = CloneDevice(device);
  if (!backing->cloned_device_.is_valid()) return MakeSystemError("clone /dev/fuse");
  backing->connection_ = {.descriptor = device,
                          .cloned_descriptor = backing->cloned_device_.get(),
                          .device = device_number,
                          .hidden_directory = root_path};
  return backing;
}

Status BackingConnection::Start(int front_descriptor, RequestBufferPool& buffers) {
  const std::uint32_t invalid_id = 0;
  if (::ioctl(front_descriptor, kCloseBackingIoctl, &invalid_id) != 0 && errno != EINVAL)
    return MakeSystemError("FUSE passthrough");
  front_descriptor_ = front_descriptor;
  abort_process_.emplace(connection_.device, front_descriptor);
  write_back_process_.emplace(root_.get());
  reader_.emplace(session_.get(), buffers, kReaderThreadCount, [] {});
  registration_thread_ = std::jthread(std::bind_front(&BackingConnection::RunRegistrations, this));
  return {};
}

void BackingConnection::Disconnect() {
  abort_process_.reset();
  session_.reset();
  cloned_device_ = FileDescriptor();
  {
    const std::scoped_lock lock(mutex_);
    registration_thread_.request_stop();
  }
  // Its descriptor would keep the front connection alive.
  registration_thread_.join();
}

Result<BackingId> BackingConnection::RegisterFile(FileId file) {
  Registration registration([this, file]() -> Result<std::uint32_t> {
    // Not openat and close, for which ThreadSanitizer assumes the process's descriptor table.
    const BackingMap map{
        static_cast<int>(::syscall(SYS_openat, root_.get(), std::to_string(file).c_str(), O_PATH))};
    const ScopeExit close_file([&] { ::syscall(SYS_close, map.descriptor); });
    const int id = map.descriptor >= 0 ? ::ioctl(front_descriptor_, kOpenBackingIoctl, &map) : -1;
    if (id < 0) return MakeSystemError(fmt::format("register the backing file of file={}", file));
    return static_cast<std::uint32_t>(id);
  });
  auto result = registration.get_future();
  {
    const std::scoped_lock lock(mutex_);
    if (registration_thread_.get_stop_token().stop_requested())
      return Status(ENOTCONN, "the mount is stopping");
    registrations_.push_back(std::move(registration));
  }
  registration_added_.notify_one();
  SF_ASSIGN_OR_RETURN(const std::uint32_t id, result.get());
  return BackingId(new std::uint32_t(id), [descriptor = front_descriptor_](const auto* unused_id) {
    ::ioctl(descriptor, kCloseBackingIoctl, unused_id);
    delete unused_id;
  });
}

void BackingConnection::RunRegistrations(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "sf-fuse-backing");
  // If this process is killed, a lookup ends only when the device of this connection is closed.
  KeepOnlyDescriptors({root_.get(), front_descriptor_});
  std::unique_lock lock(mutex_);
  while (registration_added_.wait(lock, stop, [this] { return !registrations_.empty(); })) {
    std::deque<Registration> batch = std::exchange(registrations_, {});
    lock.unlock();
    for (Registration& registration : batch) registration();
    lock.lock();
  }
}

}  // namespace stripeflow::mount
