#pragma once

#include <aio.h>

#include <condition_variable>
#include <list>
#include <mutex>
#include <optional>
#include <span>

#include "base/event_loop.h"

namespace stripeflow::preload {

// Runs POSIX aio requests on threads that call pread and pwrite, as the C library does, but through
// the interposers and concurrently for one descriptor. Requests that overlap a write run in the
// order of submission. Results go to the control block, where the C library's aio_error and
// aio_return find them. Thread-safe.
class AioPool {
 public:
  // Returns false if the queue is full or no thread can be created.
  bool Submit(aiocb& block, bool is_write);

  // Whether `block`, or with a null `block` any request on `descriptor`, is unfinished here.
  bool IsPending(int descriptor, const aiocb* block);
  void WaitForDescriptor(int descriptor);
  // Waits for at most `timeout`, and only while all of `blocks` are in progress.
  void WaitForAny(std::span<const aiocb* const> blocks, Duration timeout);

 private:
  static constexpr std::size_t kMaxThreadCount = 32;
  static constexpr std::size_t kMaxRequestCount = 4096;

  struct Request {
    aiocb* block = nullptr;
    bool is_write = false;
    bool is_running = false;
  };

  bool StartThread();
  void RunRequests();
  std::list<Request>::iterator FindRunnable();
  bool HasRequest(int descriptor, const aiocb* block) const;

  std::mutex mutex_;
  std::condition_variable request_runnable_;
  std::condition_variable request_finished_;
  std::list<Request> requests_;
  std::size_t thread_count_ = 0;
};

// Whether one of the non-null `blocks` has finished.
bool IsAnyFinished(std::span<const aiocb* const> blocks);

}  // namespace stripeflow::preload
