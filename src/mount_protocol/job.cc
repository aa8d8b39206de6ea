#include "mount_protocol/job.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <sys/random.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <vector>

namespace stripeflow {
namespace {

// Filtering in the kernel keeps other users from filling the queue, which would lose real reports.
bool RequireSecret(int socket, std::string_view secret) {
  std::vector<sock_filter> program;
  for (std::uint32_t offset = 0; offset < secret.size(); offset += sizeof(std::uint32_t)) {
    std::uint32_t word = 0;
    std::memcpy(&word, secret.data() + offset, sizeof(word));
    program.push_back(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset));
    program.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ntohl(word), 1, 0));
    program.push_back(BPF_STMT(BPF_RET | BPF_K, 0));
  }
  program.push_back(BPF_STMT(BPF_RET | BPF_K, kJobSecretSize + kMaxReportSize));
  const sock_fprog filter{static_cast<unsigned short>(program.size()), program.data()};
  return ::setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)) == 0;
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

Result<JobListener> JobListener::Create() {
  std::array<std::uint8_t, (kJobNameSize + kJobSecretSize) / 2> bytes{};
  if (::getentropy(bytes.data(), bytes.size()) != 0) return MakeSystemError("getentropy");
  std::string job_id = fmt::format("{:02x}", fmt::join(bytes, ""));
  JobAddress address(job_id);
  FileDescriptor socket(CreateJobSocket());
  const int is_enabled = 1;
  if (!socket.is_valid() || !RequireSecret(socket.get(), job_id.substr(kJobNameSize)) ||
      ::setsockopt(socket.get(), SOL_SOCKET, SO_PASSCRED, &is_enabled, sizeof(is_enabled)) != 0 ||
      ::bind(socket.get(), address.get(), JobAddress::size()) != 0) {
    return MakeSystemError("create the socket for failure reports");
  }
  return JobListener(std::move(job_id), std::move(socket));
}

std::optional<std::string> JobListener::ReceiveReport() {
  std::array<char, kJobSecretSize + kMaxReportSize> text;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred))> control;
  while (true) {
    iovec buffer{text.data(), text.size()};
    msghdr message{.msg_iov = &buffer,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    const ssize_t size = ::recvmsg(socket_.get(), &message, 0);
    if (size < 0) return std::nullopt;
    if (IsTrustedSender(message)) return std::string(text.data(), size).substr(kJobSecretSize);
  }
}

}  // namespace stripeflow
