#include "protocol/process_identity.h"

#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/text_file.h"

namespace stripeflow {
namespace {

std::string ReadFirstLine(const char* path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

// Whether /proc has this process's ids, and start times without the offset of a time namespace.
bool AreStartTimesComparable() {
  std::error_code error;
  if (std::filesystem::read_symlink("/proc/self", error) != std::to_string(::getpid()))
    return false;
  const Result<std::string> offsets = ReadTextFile("/proc/self/timens_offsets");
  if (!offsets.ok()) return offsets.status().code() == ENOENT;
  return offsets->find_first_of("123456789") == std::string::npos;
}

// Returns 0 if it is unknown.
std::uint32_t ReadStartTime(pid_t pid) {
  constexpr int kStartTimeIndex = 19;  // After the name.
  const Result<std::string> text = ReadTextFile(fmt::format("/proc/{}/stat", pid));
  if (!text.ok() || !AreStartTimesComparable()) return 0;
  std::istringstream fields(text->substr(text->rfind(')') + 1));
  std::string field;
  for (int index = 0; index < kStartTimeIndex; ++index) fields >> field;
  std::uint64_t start_time = 0;
  fields >> start_time;
  return start_time;
}

ProcessIdentity ReadOwnIdentity() {
  ProcessIdentity identity{.boot_id = ReadFirstLine("/proc/sys/kernel/random/boot_id"),
                           .pid = ::getpid()};
  // Hosts that boot from one image can share their machine id.
  const std::string machine_id = ReadFirstLine("/etc/machine-id");
  if (!machine_id.empty()) {
    identity.host = machine_id + " " + ReadFirstLine("/proc/sys/kernel/hostname");
  }
  struct stat pid_namespace {};
  if (::stat("/proc/self/ns/pid", &pid_namespace) == 0)
    identity.pid_namespace = pid_namespace.st_ino | std::uint64_t{ReadStartTime(identity.pid)}
                                                        << 32;
  return identity;
}

}  // namespace

const ProcessIdentity& GetOwnProcessIdentity() {
  static const ProcessIdentity kIdentity = ReadOwnIdentity();
  return kIdentity;
}

bool HasExited(const ProcessIdentity& process) {
  const ProcessIdentity& own = GetOwnProcessIdentity();
  if (own.boot_id.empty() || process.boot_id.empty()) return false;
  if (process.boot_id != own.boot_id) return !own.host.empty() && process.host == own.host;
  const auto own_namespace = static_cast<std::uint32_t>(own.pid_namespace);
  if (own_namespace == 0 || static_cast<std::uint32_t>(process.pid_namespace) != own_namespace ||
      process.pid <= 0)
    return false;
  if (::kill(process.pid, 0) != 0 && errno == ESRCH) return true;
  // Another process or thread may have got the id.
  const std::uint32_t start_time = process.pid_namespace >> 32;
  const std::uint32_t current_start_time = ReadStartTime(process.pid);
  return start_time != 0 && current_start_time != 0 && current_start_time != start_time;
}

}  // namespace stripeflow
