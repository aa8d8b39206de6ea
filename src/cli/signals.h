#pragma once

#include <memory>

#include "base/file_descriptor.h"
#include "base/function.h"
#include "base/result.h"
#include "net/epoll_loop.h"

namespace stripeflow {

// Delivers SIGTERM and SIGINT to an event loop, and ignores SIGPIPE. Create it before any thread,
// because threads inherit the signal mask.
class TerminationHandler {
 public:
  // `on_signal` runs on `loop`, once for each signal. `loop` must outlive the handler.
  static Result<std::unique_ptr<TerminationHandler>> Create(EpollLoop& loop, Callback on_signal);
  ~TerminationHandler();

 private:
  TerminationHandler(EpollLoop& loop, FileDescriptor signals, EpollLoop::WatchId watch_id);

  EpollLoop& loop_;
  FileDescriptor signals_;
  EpollLoop::WatchId watch_id_;
};

// For commands without an event loop. After CatchTerminationSignals, the first SIGTERM or SIGINT
// only sets the flag, and a second one ends the process if `exits_on_repeat`.
void CatchTerminationSignals(bool exits_on_repeat = true);
bool IsTerminationRequested();

// For a command that may be killed at any step, and whose calls can wait for a silent server. This
// ends the process with status 1 some seconds later, if its cleanup has not ended it by then.
void StartExitTimer();
// Like CatchTerminationSignals, but the first signal also calls StartExitTimer.
void CatchTerminationSignalsWithTimeout();

}  // namespace stripeflow
