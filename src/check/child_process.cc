#include "check/child_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <thread>

namespace stripeflow::check {

Result<pid_t> SpawnProcess(const std::vector<std::string>& arguments,
                           std::span<const FileDescriptor> descriptors, const OutputPaths& paths) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& word : arguments) pointers.push_back(const_cast<char*>(word.c_str()));
  pointers.push_back(nullptr);

  // The copies are above the target numbers, so that no dup2 closes the source of a later one.
  const int end_descriptor = kFirstInheritedDescriptor + static_cast<int>(descriptors.size());
  std::vector<FileDescriptor> copies;
  for (const FileDescriptor& descriptor : descriptors) {
    copies.emplace_back(::fcntl(descriptor.get(), F_DUPFD_CLOEXEC, end_descriptor));
    if (!copies.back().is_valid()) return MakeSystemError("cannot start " + arguments[0]);
  }

  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  const auto redirect_stream = [&](int descriptor, const std::string& path) {
    ::posix_spawn_file_actions_addopen(&actions, descriptor, path.c_str(),
                                       O_WRONLY | O_CREAT | O_TRUNC, 0644);
  };
  redirect_stream(STDOUT_FILENO, paths.standard_output);
  if (!paths.standard_error.empty()) redirect_stream(STDERR_FILENO, paths.standard_error);
  for (int target = kFirstInheritedDescriptor; const FileDescriptor& copy : copies) {
    ::posix_spawn_file_actions_adddup2(&actions, copy.get(), target++);
  }
  pid_t pid = 0;
  const int error = ::posix_spawnp(&pid, pointers[0], &actions, nullptr, pointers.data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return MakeSystemError("cannot start " + arguments[0], error);
  return pid;
}

int WaitForProcess(pid_t pid) {
  int status = 0;
  TEMP_FAILURE_RETRY(::waitpid(pid, &status, 0));
  return status;
}

bool WaitForExit(pid_t pid, Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  for (; std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(10ms)) {
    siginfo_t info{};
    if (::waitid(P_PID, pid, &info, WEXITED | WNOHANG | WNOWAIT) == 0 && info.si_pid == pid)
      return true;
  }
  return false;
}

std::uint64_t GetResidentSize(pid_t pid) {
  std::uint64_t total_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> total_page_count >> resident_page_count;
  return resident_page_count * ::sysconf(_SC_PAGESIZE);
}

Status RunProgram(const std::vector<std::string>& arguments, const OutputPaths& paths) {
  SF_ASSIGN_OR_RETURN(const pid_t pid, SpawnProcess(arguments, {}, paths));
  const int status = WaitForProcess(pid);
  if (status == 0) return {};
  return MakeError(ECHILD, "\"{}\" ended with wait status {:#x}", fmt::join(arguments, " "),
                   status);
}

}  // namespace stripeflow::check
