#include "cli/signals.h"

#include <sys/epoll.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

namespace stripeflow {
namespace {

constexpr unsigned kCleanupTimeoutSeconds = 10;

std::atomic<bool> is_termination_requested = false;
std::atomic<bool> starts_exit_timer = false;

void ExitWithoutCleanup(int /*signal*/) {
  constexpr std::string_view kMessage =
      "stripeflow: stopped before its calls had ended; a file named .stripeflow-* may be left\n";
  std::ignore = ::write(STDERR_FILENO, kMessage.data(), kMessage.size());
  ::_exit(1);
}

}  // namespace

Result<std::unique_ptr<TerminationHandler>> TerminationHandler::Create(EpollLoop& loop,
                                                                       Callback on_signal) {
  std::signal(SIGPIPE, SIG_IGN);
  sigset_t mask;
  ::sigemptyset(&mask);
  ::sigaddset(&mask, SIGTERM);
  ::sigaddset(&mask, SIGINT);
  ::pthread_sigmask(SIG_BLOCK, &mask, nullptr);
  FileDescriptor signals(::signalfd(-1, &mask, SFD_NONBLOCK | SFD_CLOEXEC));
  if (!signals.is_valid()) return MakeSystemError("signalfd");
  auto read_signals = [descriptor = signals.get(),
                       on_signal = std::move(on_signal)](std::uint32_t /*epoll_events*/) {
    signalfd_siginfo signal{};
    while (::read(descriptor, &signal, sizeof(signal)) > 0) on_signal();
  };
  SF_ASSIGN_OR_RETURN(const EpollLoop::WatchId watch_id,
                      loop.Watch(signals.get(), EPOLLIN, std::move(read_signals)));
  return std::unique_ptr<TerminationHandler>(
      new TerminationHandler(loop, std::move(signals), watch_id));
}

TerminationHandler::TerminationHandler(EpollLoop& loop, FileDescriptor signals,
                                       EpollLoop::WatchId watch_id)
    : loop_(loop), signals_(std::move(signals)), watch_id_(watch_id) {}

TerminationHandler::~TerminationHandler() { loop_.Unwatch(signals_.get(), watch_id_); }

void CatchTerminationSignals(bool exits_on_repeat) {
  struct sigaction action {};
  action.sa_handler = [](int /*signal*/) {
    is_termination_requested = true;
    if (starts_exit_timer) StartExitTimer();
  };
  action.sa_flags = SA_RESTART | (exits_on_repeat ? SA_RESETHAND : 0);
  ::sigaction(SIGTERM, &action, nullptr);
  ::sigaction(SIGINT, &action, nullptr);
}

bool IsTerminationRequested() { return is_termination_requested; }

void StartExitTimer() {
  std::signal(SIGALRM, ExitWithoutCleanup);
  if (const unsigned remaining_seconds = ::alarm(kCleanupTimeoutSeconds))
    ::alarm(remaining_seconds);
}

void CatchTerminationSignalsWithTimeout() {
  starts_exit_timer = true;
  CatchTerminationSignals();
}

}  // namespace stripeflow
