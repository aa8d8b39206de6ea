#include "protocol/process_identity.h"

#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

namespace stripeflow {
namespace {

std::string ReadFirstLine(const char* path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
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
    identity.pid_namespace = pid_namespace.st_ino;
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
  return own.pid_namespace != 0 && process.pid_namespace == own.pid_namespace && process.pid > 0 &&
         ::kill(process.pid, 0) != 0 && errno == ESRCH;
}

}  // namespace stripeflow
