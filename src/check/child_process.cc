#include "check/child_process.h"

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

namespace stripeflow::check {

Result<pid_t> SpawnProcess(const std::vector<std::string>& arguments, int input) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& word : arguments) pointers.push_back(const_cast<char*>(word.c_str()));
  pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  if (input != STDIN_FILENO) ::posix_spawn_file_actions_adddup2(&actions, input, STDIN_FILENO);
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

Status RunProgram(const std::vector<std::string>& arguments) {
  SF_ASSIGN_OR_RETURN(const pid_t pid, SpawnProcess(arguments, STDIN_FILENO));
  const int status = WaitForProcess(pid);
  if (status == 0) return {};
  return MakeError(ECHILD, "\"{}\" ended with wait status {:#x}", fmt::join(arguments, " "),
                   status);
}

}  // namespace stripeflow::check
