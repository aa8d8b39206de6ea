#include "cluster/daemon.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <fstream>
#include <iterator>
#include <sstream>
#include <thread>

#include "base/file_descriptor.h"
#include "base/scope_exit.h"
#include "base/text_file.h"
#include "config/units.h"

namespace stripeflow {
namespace {

constexpr Duration kKillTimeout = 60s;
constexpr std::size_t kQuotedLineCount = 2;
// Indexes of the fields of /proc/PID/stat that follow the command name; see proc(5).
constexpr std::size_t kStateField = 0;
constexpr std::size_t kThreadCountField = 17;
constexpr std::size_t kStartTimeField = 19;

Result<pid_t> SpawnInNewSession(std::vector<std::string> arguments, int output_descriptor) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawnattr_init(&attributes);
  const ScopeExit destroy([&] {
    ::posix_spawn_file_actions_destroy(&actions);
    ::posix_spawnattr_destroy(&attributes);
  });
  ::posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDOUT_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDERR_FILENO);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  // An inherited pipe or lock would block the caller's parent for the daemon's lifetime.
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  ::posix_spawn_file_actions_addchdir_np(&actions, "/");
  sigset_t signals;
  ::sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(&attributes, &signals);
  ::posix_spawnattr_setflags(&attributes,
                             POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  pid_t pid = 0;
  const int code =
      ::posix_spawn(&pid, pointers[0], &actions, &attributes, pointers.data(), environ);
  if (code != 0) return MakeSystemError("cannot run " + arguments[0], code);
  return pid;
}

}  // namespace

std::optional<std::string> Daemon::GetIdentity(pid_t pid) const {
  const Result<std::string> text = ReadTextFile(fmt::format("/proc/{}/stat", pid));
  const Result<std::string> boot_id = ReadTextFile("/proc/sys/kernel/random/boot_id");
  struct stat directory {};
  if (!text.ok() || ::stat(directory_.path().c_str(), &directory) != 0) return std::nullopt;
  std::istringstream words(text->substr(text->rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(words), {});
  if (fields.size() <= kStartTimeField) return std::nullopt;
  // The main thread becomes a zombie while other threads may still hold the descriptors.
  if (fields[kStateField] == "Z" && fields[kThreadCountField] == "1") return std::nullopt;
  return fmt::format("{}\n{} {}:{} {}", pid, fields[kStartTimeField], directory.st_dev,
                     directory.st_ino, boot_id.ok() ? *boot_id : "\n");
}

std::optional<pid_t> Daemon::FindPid() const {
  const Result<std::string> identity = ReadTextFile(directory_.GetPidPath(name_));
  if (!identity.ok()) return std::nullopt;
  const Result<std::uint64_t> pid = ParseUnsigned(identity->substr(0, identity->find('\n')));
  if (!pid.ok() || GetIdentity(static_cast<pid_t>(*pid)) != *identity) return std::nullopt;
  return static_cast<pid_t>(*pid);
}

Status Daemon::Start(const std::string& executable,
                     const std::vector<std::string>& extra_arguments) {
  const std::string log_path = directory_.GetLogPath(name_);
  const FileDescriptor log(
      ::open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log.is_valid()) return MakeSystemError("cannot open " + log_path);
  log_start_offset_ = ::lseek(log.get(), 0, SEEK_END);

  std::vector<std::string> arguments = {executable, GetRoleName(name_.role)};
  arguments.insert(arguments.end(), extra_arguments.begin(), extra_arguments.end());
  arguments.insert(arguments.end(), {"--config", directory_.GetConfigPath(name_)});
  SF_ASSIGN_OR_RETURN(const pid_t pid, SpawnInNewSession(std::move(arguments), log.get()));
  // No flush is needed: the file is meaningless after a reboot.
  std::ofstream pid_file(directory_.GetPidPath(name_));
  if (pid_file << GetIdentity(pid).value_or("") << std::flush) return {};
  Status error = MakeSystemError("cannot write " + directory_.GetPidPath(name_));
  ::kill(pid, SIGKILL);
  return error;
}

Status Daemon::SendSignal(int signal) const {
  const std::optional<pid_t> pid = FindPid();
  // A pidfd that was opened before the second check cannot refer to a later process with that pid.
  const FileDescriptor process(pid ? static_cast<int>(::syscall(SYS_pidfd_open, *pid, 0)) : -1);
  if (!pid || FindPid() != pid) return MakeError(ESRCH, "{} is not running", name_.ToString());
  const bool is_sent =
      process.is_valid() ? ::syscall(SYS_pidfd_send_signal, process.get(), signal, nullptr, 0) == 0
                         : ::kill(*pid, signal) == 0;
  if (is_sent) return {};
  const int code = errno;
  return MakeSystemError(fmt::format("cannot signal {} (pid {})", name_.ToString(), *pid), code);
}

bool Daemon::WaitForExit(TimePoint deadline) const {
  while (FindPid()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(5ms);
  }
  return true;
}

std::string Daemon::DescribeLog() const {
  const std::string path = directory_.GetLogPath(name_);
  std::ifstream log(path);
  log.seekg(static_cast<std::streamoff>(log_start_offset_));
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    // The cause follows the program's name, and makes the earlier lines irrelevant.
    constexpr std::string_view kErrorPrefix = "stripeflow: ";
    if (line.starts_with(kErrorPrefix)) {
      return fmt::format("{} (log: {})", line.substr(kErrorPrefix.size()), path);
    }
    lines.push_back(std::move(line));
    if (lines.size() > kQuotedLineCount) lines.pop_front();
  }
  if (lines.empty()) return fmt::format("it wrote nothing to {}", path);
  return fmt::format("{} (log: {})", fmt::join(lines, " | "), path);
}

Status StopDaemons(const std::vector<Daemon>& daemons, Duration grace_period) {
  const auto send_signal = [&](int signal) {
    for (const Daemon& daemon : daemons) {
      Status status = daemon.SendSignal(signal);
      if (!status.ok() && status.code() != ESRCH) return status;
    }
    return Status();
  };
  const auto find_running = [&](Duration timeout) {
    const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
    return std::ranges::find_if(
        daemons, [&](const Daemon& daemon) { return !daemon.WaitForExit(deadline); });
  };
  SF_RETURN_IF_ERROR(send_signal(SIGTERM));
  SF_RETURN_IF_ERROR(send_signal(SIGCONT));
  if (find_running(grace_period) == daemons.end()) return {};
  SF_RETURN_IF_ERROR(send_signal(SIGKILL));
  const auto running = find_running(kKillTimeout);
  if (running == daemons.end()) return {};
  return MakeError(ETIMEDOUT, "{} still runs {} after SIGKILL", running->name().ToString(),
                   FormatExactDuration(kKillTimeout));
}

}  // namespace stripeflow
