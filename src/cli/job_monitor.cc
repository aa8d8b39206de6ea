#include "cli/job_monitor.h"

#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cstring>

#include "base/text_file.h"
#include "mount_protocol/process_tree.h"
#include "mount_protocol/shim_protocol.h"

namespace stripeflow {
namespace {

// Any user can connect. Past this count the oldest connection without kHello is closed.
constexpr std::ptrdiff_t kMaxUntrustedCount = 256;
// What a user namespace shows for a user that it does not map.
constexpr uid_t kOverflowUid = 65534;

bool AreAllUsersMapped() {
  const Result<std::string> map = ReadTextFile("/proc/self/uid_map");
  return !map.ok() || map->find(std::to_string(UINT32_MAX)) != std::string::npos;
}

// Returns like recv.
ssize_t ReceiveMessage(int socket, JobMessage& message, ucred& sender) {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred))> control{};
  iovec buffer{&message, sizeof(message)};
  msghdr header{.msg_iov = &buffer,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  const ssize_t size = ::recvmsg(socket, &header, MSG_DONTWAIT);
  const cmsghdr* const item = CMSG_FIRSTHDR(&header);
  if (size > 0 && item != nullptr && item->cmsg_type == SCM_CREDENTIALS) {
    std::memcpy(&sender, CMSG_DATA(item), sizeof(sender));
  }
  return size;
}

bool MayBeOwnFailure(const JobMessage& message, int socket) {
  if (MayOwnTreeHaveOpenFile({message.device, message.file_id})) return true;
  // If the mount has stopped waiting, the caller may have closed the file since.
  pollfd event{socket, POLLIN};
  return ::poll(&event, 1, 0) != 0;
}

}  // namespace

Status JobMonitor::Start(bool uses_write_behind) {
  SF_RETURN_IF_ERROR(InspectMounts());
  SF_ASSIGN_OR_RETURN(JobSocket socket, CreateJobListener(uses_write_behind));
  listener_ = std::move(socket.descriptor);
  SF_RETURN_IF_ERROR(SetJobVariable(socket.name));
  // As a subreaper, this process stays an ancestor of the job's orphans.
  if (::prctl(PR_SET_CHILD_SUBREAPER, 1) != 0 || ::prctl(PR_SET_NAME, socket.name.c_str()) != 0) {
    return MakeSystemError("prctl");
  }
  return {};
}

Status JobMonitor::InspectMounts() {
  SF_ASSIGN_OR_RETURN(const std::vector<MountEntry> mounts, ListMounts());
  trusted_uids_ = {0, ::geteuid()};
  for (const MountEntry& mount : mounts) {
    if (!mount.allows_other_users && mount.owner != ::geteuid()) continue;
    if (!CanMountFindJob(mount.source)) {
      return MakeError(ENOTSUP,
                       "the mount on {} cannot report failed calls to this process: start `run` in "
                       "the PID namespace or the network namespace of the mount",
                       mount.mount_point);
    }
    // The major number of a FUSE mount is 0.
    const dev_t device = makedev(0, std::stoul(mount.device.substr(2)));
    initial_mounts_.push_back({mount, {device, ReadMountIdentity(mount.mount_point).id}});
    const bool is_service_user = trusted_uids_.insert(mount.owner).second;
    if (is_service_user && !AreAllUsersMapped()) trusted_uids_.insert(kOverflowUid);
  }
  std::error_code error;
  for (const int descriptor : ListNumbers("/proc/self/fd", error)) {
    const Result<FileIdentity> file = ReadFileIdentity(fmt::format("/proc/self/fd/{}", descriptor));
    if (!file.ok()) continue;
    const std::string device = FormatDevice(file->device);
    const auto mount = std::ranges::find(mounts, device, &MountEntry::device);
    if (mount != mounts.end()) inherited_descriptors_[descriptor] = mount->mount_point;
  }
  return error ? MakeSystemError("list /proc/self/fd", error.value()) : Status();
}

Status JobMonitor::SetJobVariable(std::string_view job_name) {
  if (::getentropy(&secret_, sizeof(secret_)) != 0) return MakeSystemError("getentropy");
  std::string value = fmt::format("{} {}", secret_, job_name);
  for (const auto& [mount, identity] : initial_mounts_) {
    const std::string entry = fmt::format("\t{} {}", identity.device, mount.mount_point);
    if (entry.rfind('\t') == 0 && value.size() + entry.size() <= kMaxJobVariableSize)
      value += entry;
  }
  return ::setenv(kJobVariable, value.c_str(), 1) == 0 ? Status() : MakeSystemError("setenv");
}

std::optional<std::string> JobMonitor::DescribeLibraryReport(const JobMessage& message) const {
  const Result<std::vector<MountEntry>> current_mounts = ListMounts();
  if (!current_mounts.ok()) return current_mounts.status().message();
  const bool needs_unmount = message.type == JobMessageType::kCallWithoutMount;
  std::vector<MountEntry> mounts = needs_unmount ? std::vector<MountEntry>() : *current_mounts;
  for (const InitialMount& initial : initial_mounts_) {
    const auto is_unchanged = [&](const MountEntry& mount) {
      return mount.mount_point == initial.entry.mount_point && IsSameMount(mount, initial.identity);
    };
    if (std::ranges::none_of(*current_mounts, is_unchanged)) mounts.push_back(initial.entry);
  }
  const std::string path = message.GetText();
  for (const MountEntry& mount : mounts) {
    const bool has_device = !needs_unmount && mount.device == FormatDevice(message.device);
    if (!IsPathWithin(path, mount.mount_point) && !has_device) continue;
    if (message.type != JobMessageType::kRefusedTruncate)
      return DescribeDeadMount(mount.mount_point);
    return fmt::format("a truncate on {} exceeds the RLIMIT_FSIZE of its process",
                       mount.mount_point);
  }
  return std::nullopt;
}

std::vector<pollfd> JobMonitor::GetEvents() const {
  std::vector<pollfd> events = {{listener_.get(), POLLIN}};
  for (const Connection& connection : connections_) {
    events.push_back({connection.socket.get(), POLLIN});
  }
  return events;
}

std::vector<std::string> JobMonitor::ReceiveFailures() {
  std::vector<std::string> failures;
  while (true) {
    ReceiveFromConnections(failures);
    FileDescriptor socket(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket.is_valid()) break;
    connections_.push_back({std::move(socket)});
    const auto is_untrusted = [](const Connection& connection) { return !connection.mount_point; };
    if (std::ranges::count_if(connections_, is_untrusted) > kMaxUntrustedCount) {
      // The sender then knows whether its kHello has arrived.
      ::shutdown(std::ranges::find_if(connections_, is_untrusted)->socket.get(), SHUT_RD);
    }
  }
  if (errno != EAGAIN && listener_.is_valid()) {
    failures.push_back(MakeSystemError("accept the connection of a mount").message());
    listener_ = FileDescriptor();
  }
  return failures;
}

std::vector<std::string> JobMonitor::Finish() {
  ::prctl(PR_SET_NAME, "stripeflow");
  std::vector<std::string> failures = ReceiveFailures();
  listener_ = FileDescriptor();
  connections_.remove_if([](const Connection& connection) { return !connection.mount_point; });
  for (const Connection& connection : connections_) ::shutdown(connection.socket.get(), SHUT_WR);
  while (!connections_.empty()) {
    std::vector<pollfd> events = GetEvents();
    ::poll(events.data(), events.size(), -1);
    ReceiveFromConnections(failures);
  }
  for (const auto& [descriptor, mount_point] : inherited_descriptors_) {
    if (::ioctl(descriptor, kProbeIoctl) < 0 && (errno == ENOTCONN || errno == ECONNABORTED)) {
      failures.push_back(DescribeDeadMount(mount_point));
    }
  }
  return failures;
}

void JobMonitor::ReceiveFromConnections(std::vector<std::string>& failures) {
  connections_.remove_if(
      [&](Connection& connection) { return !ReceiveMessages(connection, failures); });
}

bool JobMonitor::ReceiveMessages(Connection& connection, std::vector<std::string>& failures) {
  while (true) {
    JobMessage message;
    ucred sender{.uid = static_cast<uid_t>(-1)};
    const ssize_t size = ReceiveMessage(connection.socket.get(), message, sender);
    if (size < 0 && errno == EAGAIN) return true;
    if (size <= 0) {
      if (connection.mount_point) failures.push_back(DescribeDeadMount(*connection.mount_point));
      return false;
    }
    if (message.type == JobMessageType::kHello && trusted_uids_.contains(sender.uid)) {
      connection.mount_point = message.GetText();
    } else if (!connection.mount_point && message.secret == secret_) {
      if (auto cause = DescribeLibraryReport(message)) failures.push_back(*cause);
      return false;
    } else if (!connection.mount_point || message.type == JobMessageType::kGoodbye) {
      if (connection.mount_point) usage_ += message.GetUsage();
      return false;
    } else if (message.type == JobMessageType::kUnattributedFailure) {
      if (MayBeOwnFailure(message, connection.socket.get())) failures.push_back(message.GetText());
      return false;
    } else {
      failures.push_back(message.GetText());
    }
  }
}

}  // namespace stripeflow
