#include "support/subprocess.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>

#include "base/text_file.h"
#include "support/test_helpers.h"

namespace stripeflow::test {
namespace {

FileDescriptor CreateCaptureFile() {
  FileDescriptor file(::memfd_create("output", MFD_CLOEXEC));
  SF_CHECK(file.is_valid() && ::fcntl(file.get(), F_SETFL, O_APPEND) == 0);
  return file;
}

std::string ReadCaptureFile(const FileDescriptor& file) {
  return *ReadTextFile(fmt::format("/proc/self/fd/{}", file.get()), kGiB);
}

}  // namespace

std::ostream& operator<<(std::ostream& stream, const CommandResult& result) {
  return stream << "exit status " << result.exit_status << "\nstdout: " << result.output
                << "\nstderr: " << result.error_output;
}

Subprocess::Subprocess(const Arguments& arguments, const Arguments& environment)
    : output_(CreateCaptureFile()), error_output_(CreateCaptureFile()) {
  // env(1) replaces itself with the command, so the pid is the command's.
  std::vector<const char*> words = {"env", "-u", "STRIPEFLOW_CONFIG"};
  for (const Arguments* list : {&environment, &arguments}) {
    for (const std::string& word : *list) words.push_back(word.c_str());
  }
  words.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_adddup2(&actions, output_.get(), STDOUT_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, error_output_.get(), STDERR_FILENO);
  SF_CHECK(::posix_spawnp(&pid_, words[0], &actions, nullptr, const_cast<char**>(words.data()),
                          environ) == 0);
  ::posix_spawn_file_actions_destroy(&actions);
}

Subprocess::~Subprocess() { Wait(Duration::zero()); }

bool Subprocess::IsRunning() {
  int status = 0;
  if (!wait_status_ && ::waitpid(pid_, &status, WNOHANG) == pid_) wait_status_ = status;
  return !wait_status_;
}

void Subprocess::SendSignal(int signal) {
  if (IsRunning()) ::kill(pid_, signal);
}

CommandResult Subprocess::Wait(Duration timeout) {
  const auto has_exited = [this] { return !IsRunning(); };
  if (!WaitUntil(has_exited, timeout, 2ms)) {
    SendSignal(SIGKILL);
    WaitUntil(has_exited);
  }
  const int status = wait_status_.value_or(SIGKILL);
  return {WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status),
          ReadCaptureFile(output_), ReadCaptureFile(error_output_)};
}

CommandResult RunCommand(const Arguments& arguments, const Arguments& environment) {
  return Subprocess(arguments, environment).Wait();
}

CommandResult RunStripeflow(Arguments arguments, const Arguments& environment) {
  arguments.insert(arguments.begin(), STRIPEFLOW_EXECUTABLE);
  return RunCommand(arguments, environment);
}

}  // namespace stripeflow::test
