#include "etcd/etcdctl.h"

#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/file_descriptor.h"
#include "base/text_file.h"

namespace stripeflow {
namespace {

// ENOENT if $PATH lacks `program`.
Result<std::string> RunProgram(const char* program, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), program);
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return text.data(); });
  const FileDescriptor output(::memfd_create(program, MFD_CLOEXEC));
  if (!output.is_valid()) return MakeSystemError("memfd_create");
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  // etcdctl refuses flags that a variable also sets, and would use a proxy.
  std::array<char*, 1> environment{};
  pid_t pid = 0;
  const int error =
      ::posix_spawnp(&pid, pointers[0], &actions, nullptr, pointers.data(), environment.data());
  ::posix_spawn_file_actions_destroy(&actions);
  if (error != 0)
    return MakeSystemError(fmt::format("cannot run {} (Debian package: etcd-client)", program),
                           error);
  int wait_status = 0;
  if (::waitpid(pid, &wait_status, 0) < 0) return MakeSystemError("cannot wait for etcdctl");
  if (wait_status != 0) return MakeError(EIO, "{} ended with wait_status={}", program, wait_status);
  return ReadTextFile(fmt::format("/proc/self/fd/{}", output.get()));
}

}  // namespace

Result<std::string> RunEtcdctl(const std::vector<std::string>& arguments) {
  return RunProgram("etcdctl", arguments);
}

Result<std::string> RunEtcdutl(const std::vector<std::string>& arguments) {
  Result<std::string> output = RunProgram("etcdutl", arguments);
  if (output.status().code() == ENOENT) return RunEtcdctl(arguments);
  return output;
}

}  // namespace stripeflow
