#include "cli/command_process.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <sstream>

#include "cli/output.h"
#include "mount_protocol/interrupting_signals.h"

namespace stripeflow {
namespace {

constexpr int kNotExecutableStatus = 126;
constexpr int kNotFoundStatus = 127;
constexpr int kSignalStatusBase = 128;

// mpirun searches its --path, then PATH, then the working directory, but passes only the name to
// its agent. Returns with errno set.
void ExecuteRank(char* const* arguments) {
  const char* const search_path = std::getenv("OMPI_exec_path");
  std::istringstream directories(search_path != nullptr ? search_path : "");
  for (std::string directory; std::getline(directories, directory, ':');) {
    ::execv(fmt::format("{}/{}", directory, arguments[0]).c_str(), arguments);
  }
  ::execvp(arguments[0], arguments);
  ::execv(fmt::format("./{}", arguments[0]).c_str(), arguments);
}

[[noreturn]] void ExecuteCommand(std::vector<std::string>& words) {
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  if (std::getenv("OMPI_COMM_WORLD_RANK") != nullptr && words[0].find('/') == std::string::npos) {
    ExecuteRank(arguments.data());
  } else {
    ::execvp(arguments[0], arguments.data());
  }
  const int error = errno;
  PrintMessage(MakeSystemError(fmt::format("run {}", words[0]), error).message());
  ::_exit(error == ENOENT ? kNotFoundStatus : kNotExecutableStatus);
}

bool IsSigcontPending() {
  sigset_t signals;
  ::sigpending(&signals);
  return sigismember(&signals, SIGCONT) == 1;
}

// Takes the default action of the blocked `signal`, unless a SIGCONT has followed it.
void StopProcess(int signal) {
  if (IsSigcontPending()) return;
  ::raise(signal);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, signal);
  ::sigprocmask(SIG_UNBLOCK, &signals, nullptr);
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

Status CommandProcess::Start(std::vector<std::string> arguments) {
  sigset_t signals;
  sigset_t original_mask;
  sigfillset(&signals);
  ::sigprocmask(SIG_BLOCK, &signals, &original_mask);
  // An inherited SIG_IGN would discard the command's exit status.
  const sighandler_t original_handler = std::signal(SIGCHLD, SIG_DFL);
  signals_ = FileDescriptor(::signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!signals_.is_valid()) return MakeSystemError("signalfd");
  const pid_t parent_pid = ::getpid();
  pid_ = ::fork();
  if (pid_ < 0) return MakeSystemError("fork");
  // An earlier detector could have a copy of a signal that the command has missed.
  if (pid_ != 0) return detector_.Start();
  // SIGKILL cannot be forwarded, and an orphaned command could overwrite the job's restart.
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent_pid) ::raise(SIGKILL);
  std::signal(SIGCHLD, original_handler);
  ::sigprocmask(SIG_SETMASK, &original_mask, nullptr);
  ExecuteCommand(arguments);
}

void CommandProcess::HandleSignal() {
  signalfd_siginfo signal{};
  if (::read(signals_.get(), &signal, sizeof(signal)) != sizeof(signal)) return;
  signal.ssi_signo == SIGCHLD ? ReapChildren() : ForwardSignal(signal);
  if (stop_signal_ != 0 && is_stopped_) StopProcess(std::exchange(stop_signal_, 0));
}

void CommandProcess::SendSignal(int signal) const {
  if (!exit_status_) ::kill(pid_, signal);
}

void CommandProcess::UnblockTerminationSignals() const {
  // The pending ones were meant for the command.
  for (signalfd_siginfo signal{}; ::read(signals_.get(), &signal, sizeof(signal)) > 0;) continue;
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : kInterruptingSignals) sigaddset(&signals, signal);
  ::sigprocmask(SIG_UNBLOCK, &signals, nullptr);
}

void CommandProcess::ReapChildren() {
  int status = 0;
  for (pid_t pid = 0; (pid = ::waitpid(-1, &status, WNOHANG | WUNTRACED | WCONTINUED)) > 0;) {
    if (WIFEXITED(status) || WIFSIGNALED(status)) detector_.RecordExit(pid);
    if (pid != pid_) continue;
    is_stopped_ = WIFSTOPPED(status);
    if (WIFEXITED(status)) exit_status_ = WEXITSTATUS(status);
    if (WIFSIGNALED(status)) exit_status_ = kSignalStatusBase + WTERMSIG(status);
  }
}

void CommandProcess::ForwardSignal(const signalfd_siginfo& signal) {
  const auto number = static_cast<int>(signal.ssi_signo);
  const auto sender_pid = static_cast<pid_t>(signal.ssi_pid);
  // SIGPIPE and SIGXFSZ for this process's own messages.
  if (sender_pid == ::getpid()) return;
  if (number == SIGTSTP || number == SIGTTIN || number == SIGTTOU) stop_signal_ = number;
  if (number == SIGCONT) stop_signal_ = 0;
  if (detector_.IsGroupSignal(number, sender_pid) && ::getpgid(pid_) == ::getpgrp()) return;
  // A SIGCONT for the group discards the detector's copy of a stop signal.
  if (number == stop_signal_ && IsSigcontPending()) return;
  if (signal.ssi_code == SI_QUEUE) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the value is the sender's.
    ::sigqueue(pid_, number, {.sival_ptr = reinterpret_cast<void*>(signal.ssi_ptr)});
  } else {
    SendSignal(number);
  }
}

}  // namespace stripeflow
