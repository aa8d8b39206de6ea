#include "cli/group_signal_detector.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstring>

#include "base/text_file.h"

namespace stripeflow {
namespace {

constexpr const char* kProcessName = "sf-signals";
// A batch system signals the processes of a job one after another.
constexpr timespec kCopyTimeout{.tv_nsec = 50'000'000};
constexpr int kReplyTimeoutMs = 1000;

// A signal that is sent to `run` by name, as with pkill, must not look like one for the group.
void RenameProcess() {
  ::prctl(PR_SET_NAME, kProcessName);
  const Result<std::string> arguments = ReadTextFile("/proc/self/cmdline");
  if (arguments.ok() && arguments->starts_with(program_invocation_name)) {
    std::strncpy(program_invocation_name, kProcessName, arguments->size() - 1);
  }
}

// Answers each signal number with the sender of such a pending signal, or with -1.
[[noreturn]] void ServeQueries(int socket) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  RenameProcess();
  ::dup2(socket, STDIN_FILENO);
  ::closefrom(STDIN_FILENO + 1);
  for (int signal = 0; ::recv(STDIN_FILENO, &signal, sizeof(signal), 0) > 0;) {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, signal);
    siginfo_t copy{};
    const pid_t sender_pid = ::sigtimedwait(&signals, &copy, &kCopyTimeout) > 0 ? copy.si_pid : -1;
    ::send(STDIN_FILENO, &sender_pid, sizeof(sender_pid), MSG_NOSIGNAL);
  }
  ::_exit(0);
}

}  // namespace

GroupSignalDetector::~GroupSignalDetector() {
  if (pid_ <= 0) return;
  ::kill(pid_, SIGKILL);
  ::waitpid(pid_, nullptr, 0);
}

Status GroupSignalDetector::Start() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return MakeSystemError("socketpair");
  }
  socket_ = FileDescriptor(ends[0]);
  const FileDescriptor child_end(ends[1]);
  pid_ = ::fork();
  if (pid_ == 0) ServeQueries(child_end.get());
  return pid_ > 0 ? Status() : MakeSystemError("fork");
}

bool GroupSignalDetector::IsGroupSignal(int signal, pid_t sender_pid) {
  if (pid_ <= 0 || ::send(socket_.get(), &signal, sizeof(signal), MSG_NOSIGNAL) < 0) return false;
  // The group may have been stopped, and only this process continued.
  pollfd event{socket_.get(), POLLIN};
  while (::poll(&event, 1, kReplyTimeoutMs) == 0) ::kill(pid_, SIGCONT);
  pid_t copy_sender_pid = -1;
  ::recv(socket_.get(), &copy_sender_pid, sizeof(copy_sender_pid), 0);
  return copy_sender_pid == sender_pid;
}

void GroupSignalDetector::RecordExit(pid_t pid) {
  if (pid == pid_) pid_ = 0;
}

}  // namespace stripeflow
