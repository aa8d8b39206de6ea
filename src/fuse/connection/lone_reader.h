#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstddef>

#include "base/bytes.h"

namespace stripeflow::mount {

// While all requests are small reads of one thread, waking another CPU for each request and each
// reply costs more than the read (journal/read-ahead.md). One thread of the RequestReader, the
// *server*, then runs on the reader's CPU, and the others leave the kernel's wait queue.
//
// The server has SCHED_IDLE, or its reply would move the reader to an idle CPU. So one of the
// others supervises it, and ends the mode if no read is served for a few milliseconds. Thread-safe.
class LoneReaderMode {
 public:
  // The mode never starts in a process that could not leave SCHED_IDLE again.
  explicit LoneReaderMode(std::size_t thread_count);

  // Call it for each request, before its operation. Any other request ends the mode.
  void RecordRequest(ByteView request);
  // Whether the calling thread must call WaitForEnd before it reads the next request.
  bool ShouldPause();
  void WaitForEnd();
  void End();

 private:
  // Returns how many reads were served.
  std::size_t SuperviseServer(pid_t server_id);

  const std::size_t thread_count_;
  const bool is_enabled_;
  std::atomic<pid_t> reader_id_ = 0;
  std::atomic<std::size_t> read_count_ = 0;  // Its consecutive reads.
  // How many of them start the mode. It grows while the mode ends early, as on a busy CPU.
  std::atomic<std::size_t> min_read_count_;
  std::atomic<pid_t> server_id_ = 0;
  std::atomic<std::size_t> paused_count_ = 0;
};

}  // namespace stripeflow::mount
