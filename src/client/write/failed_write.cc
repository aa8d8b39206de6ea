#include "client/write/failed_write.h"

#include "base/async.h"

namespace stripeflow::client {

Task<> WaitForFailedWrite(EventLoop& loop, ClientEngine& engine, FileId file) {
  Condition ended(loop);
  const auto wait_for_watchers = [&]() -> Task<> {
    co_await engine.WaitForWatchers(file);
    ended.NotifyAll();
  };
  Task<> wait = wait_for_watchers();
  wait.Start();
  if (!wait.is_done()) co_await ended.WaitUntil(loop.Now() + kFailedWriteTimeout);
}

}  // namespace stripeflow::client
