#include "mount_protocol/job.h"

#include <sys/random.h>
#include <sys/un.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <set>
#include <sstream>

#include "base/text_file.h"

namespace stripeflow {
namespace {

// A job name is the prefix, one of two separators, and a random suffix.
constexpr std::string_view kNamePrefix = "stripeflow";
constexpr char kDefaultSeparator = ':';
constexpr char kWriteBehindSeparator = '+';
constexpr std::size_t kSuffixSize = 4;
constexpr std::string_view kSuffixCharacters =
    "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
constexpr std::size_t kMaxSocketListSize = 256 * kMiB;
constexpr std::string_view kMountSource = "stripeflow";
// PROC_PID_INIT_INO of Linux.
constexpr std::string_view kInitialPidNamespace = "pid:[4026531836]";

// Creates a socket, and calls bind or connect with the abstract address `name`.
Result<FileDescriptor> OpenSocket(std::string_view name, decltype(::connect) attach) {
  FileDescriptor socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  std::ranges::copy(name, address.sun_path + 1);
  if (!socket.is_valid() || attach(socket.get(), reinterpret_cast<sockaddr*>(&address),
                                   offsetof(sockaddr_un, sun_path) + 1 + name.size()) != 0) {
    return MakeSystemError(fmt::format("open the socket of job {:?}", name));
  }
  return socket;
}

// Returns an empty string if /proc is not mounted.
std::string ReadNamespace(std::string_view type) {
  std::error_code error;
  return std::filesystem::read_symlink(fmt::format("/proc/self/ns/{}", type), error);
}

}  // namespace

JobMessage JobMessage::Create(JobMessageType type, std::string_view text) {
  JobMessage message{.type = type};
  text.copy(message.text.data(), message.text.size());
  return message;
}

JobMessage JobMessage::CreateGoodbye(const JobUsage& usage) {
  static_assert(sizeof(usage) <= sizeof(text));
  return Create(JobMessageType::kGoodbye, AsString(std::as_bytes(std::span(&usage, 1))));
}

JobUsage JobMessage::GetUsage() const {
  JobUsage usage;
  std::memcpy(static_cast<void*>(&usage), text.data(), sizeof(usage));
  return usage;
}

std::string JobMessage::GetText() const {
  return {text.data(), ::strnlen(text.data(), text.size())};
}

std::string DescribeDeadMount(std::string_view mount_point) {
  return fmt::format("the mount on {} has exited", mount_point);
}

bool IsJobName(std::string_view name) {
  return name.size() == kNamePrefix.size() + 1 + kSuffixSize && name.starts_with(kNamePrefix) &&
         (name[kNamePrefix.size()] == kDefaultSeparator || UsesWriteBehind(name));
}

bool UsesWriteBehind(std::string_view job_name) {
  return job_name[kNamePrefix.size()] == kWriteBehindSeparator;
}

Result<JobSocket> CreateJobListener(bool uses_write_behind) {
  while (true) {
    std::array<std::uint8_t, kSuffixSize> bytes{};
    if (::getentropy(bytes.data(), bytes.size()) != 0) return MakeSystemError("getentropy");
    std::string name(kNamePrefix);
    name += uses_write_behind ? kWriteBehindSeparator : kDefaultSeparator;
    for (const std::uint8_t byte : bytes)
      name += kSuffixCharacters[byte % kSuffixCharacters.size()];
    Result<FileDescriptor> socket = OpenSocket(name, ::bind);
    if (socket.status().code() == EADDRINUSE) continue;
    SF_RETURN_IF_ERROR(socket);
    const int is_enabled = 1;
    if (::setsockopt(socket->get(), SOL_SOCKET, SO_PASSCRED, &is_enabled, sizeof(is_enabled)) !=
            0 ||
        ::listen(socket->get(), SOMAXCONN) != 0) {
      return MakeSystemError("listen for failure reports");
    }
    return JobSocket{std::move(name), std::move(*socket)};
  }
}

Result<FileDescriptor> ConnectToJob(std::string_view job_name) {
  return OpenSocket(job_name, ::connect);
}

Result<std::vector<std::string>> ListJobNames() {
  SF_ASSIGN_OR_RETURN(const std::string table, ReadTextFile("/proc/net/unix", kMaxSocketListSize));
  std::set<std::string> names;
  std::istringstream fields(table);
  for (std::string field; fields >> field;) {
    if (field.starts_with('@') && IsJobName(field.substr(1))) names.insert(field.substr(1));
  }
  return std::vector(names.begin(), names.end());
}

std::string FormatMountSource() {
  const std::string pid_namespace = ReadNamespace("pid");
  if (pid_namespace == kInitialPidNamespace) return std::string(kMountSource);
  return fmt::format("{}:{}:{}", kMountSource, pid_namespace, ReadNamespace("net"));
}

bool CanMountFindJob(std::string_view source) {
  return source == kMountSource || source.find(ReadNamespace("pid")) != std::string_view::npos ||
         source.find(ReadNamespace("net")) != std::string_view::npos;
}

}  // namespace stripeflow
