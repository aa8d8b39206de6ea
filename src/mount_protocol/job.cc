#include "mount_protocol/job.h"

#include <sys/random.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <cstring>

namespace stripeflow {
namespace {

constexpr std::size_t kJobIdSize = 16;
constexpr std::size_t kMaxReportSize = 2048;

// The abstract address of a job's socket.
class JobAddress {
 public:
  explicit JobAddress(std::string_view job_id) {
    const std::string name = fmt::format("stripeflow-job-{}", job_id);
    name.copy(address_.sun_path + 1, name.size());
    size_ = offsetof(sockaddr_un, sun_path) + 1 + name.size();
  }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address_); }
  socklen_t size() const { return size_; }

 private:
  sockaddr_un address_{.sun_family = AF_UNIX};
  socklen_t size_;
};

FileDescriptor CreateSocket() {
  return FileDescriptor(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
}

bool IsValidJobId(std::string_view job_id) {
  return job_id.size() == kJobIdSize &&
         job_id.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

std::string_view FindVariable(std::string_view environment, std::string_view name) {
  while (!environment.empty()) {
    const std::string_view entry = environment.substr(0, environment.find('\0'));
    if (entry.starts_with(name) && entry.substr(name.size()).starts_with('=')) {
      return entry.substr(name.size() + 1);
    }
    environment.remove_prefix(std::min(entry.size() + 1, environment.size()));
  }
  return {};
}

bool IsTrustedSender(msghdr& message) {
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header == nullptr || header->cmsg_type != SCM_CREDENTIALS) return false;
  ucred sender{};
  std::memcpy(&sender, CMSG_DATA(header), sizeof(sender));
  return sender.uid == 0 || sender.uid == ::getuid() || ::getuid() == 0;
}

}  // namespace

JobSettings ParseJobSettings(std::string_view environment) {
  const std::string_view job_id = FindVariable(environment, kJobVariable);
  return {.job_id = std::string(IsValidJobId(job_id) ? job_id : ""),
          .uses_write_behind = FindVariable(environment, kWriteBehindVariable) == "1"};
}

void ReportJobFailure(std::string_view job_id, std::string_view message) {
  if (!IsValidJobId(job_id)) return;
  const JobAddress address(job_id);
  // A full queue already holds a report, and one report fails the job.
  ::sendto(CreateSocket().get(), message.data(), std::min(message.size(), kMaxReportSize),
           MSG_NOSIGNAL, address.get(), address.size());
}

Result<JobListener> JobListener::Create() {
  std::uint64_t number = 0;
  if (::getentropy(&number, sizeof(number)) != 0) return MakeSystemError("getentropy");
  std::string job_id = fmt::format("{:0{}x}", number, kJobIdSize);
  const JobAddress address(job_id);
  FileDescriptor socket = CreateSocket();
  const int is_enabled = 1;
  if (!socket.is_valid() ||
      ::setsockopt(socket.get(), SOL_SOCKET, SO_PASSCRED, &is_enabled, sizeof(is_enabled)) != 0 ||
      ::bind(socket.get(), address.get(), address.size()) != 0) {
    return MakeSystemError("create the socket for failure reports");
  }
  return JobListener(std::move(job_id), std::move(socket));
}

std::optional<std::string> JobListener::ReceiveReport() {
  std::array<char, kMaxReportSize> text;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred))> control;
  while (true) {
    iovec buffer{text.data(), text.size()};
    msghdr message{.msg_iov = &buffer,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    const ssize_t size = ::recvmsg(socket_.get(), &message, 0);
    if (size < 0) return std::nullopt;
    if (IsTrustedSender(message)) return std::string(text.data(), size);
  }
}

}  // namespace stripeflow
