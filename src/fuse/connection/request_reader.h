#pragma once

#include <fuse_lowlevel.h>
#include <unistd.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "base/function.h"
#include "fuse/connection/dispatch_barrier.h"
#include "fuse/connection/lone_reader.h"

namespace stripeflow::mount {

// Buffers that hold one request or reply each. The number in use is bounded by the number of
// threads that are inside a system call on the mount, plus the kernel's background requests.
// Thread-safe; it must outlive its buffers.
class RequestBufferPool {
 public:
  struct Releaser {
    void operator()(std::byte* data) const { pool->Release(data); }
    RequestBufferPool* pool = nullptr;
  };
  using Buffer = std::unique_ptr<std::byte, Releaser>;

  explicit RequestBufferPool(std::size_t max_transfer_size)
      : max_transfer_size_(max_transfer_size) {}

  // The size of the largest read or write.
  std::size_t max_transfer_size() const { return max_transfer_size_; }
  // Whether the kernel may have split a call after a request of `size` bytes. A buffer that is not
  // aligned leaves part of a page unused.
  bool IsFullTransfer(std::size_t size) const {
    return size + ::getpagesize() > max_transfer_size();
  }
  // It includes room for the header of a request.
  std::size_t buffer_size() const { return max_transfer_size_ + kHeaderSize; }

  Buffer Acquire();
  // Frees the buffers that were not needed since the previous call.
  void Trim();

 private:
  // The kernel also rejects a read of less than 8 KiB.
  static constexpr std::size_t kHeaderSize = 8 * kKiB;

  void Release(std::byte* data);

  const std::size_t max_transfer_size_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<std::byte[]>> idle_buffers_;
  std::size_t min_idle_count_ = 0;
};

// Threads that read requests from the kernel and call the session's operations.
class RequestReader {
 public:
  // `on_end` runs on each thread when it stops, which it does by itself after an unmount. With a
  // `barrier`, a request that holds its inode's lock exclusively overtakes no other.
  RequestReader(fuse_session* session, RequestBufferPool& buffers, std::size_t thread_count,
                Callback on_end, DispatchBarrier* barrier = nullptr);
  ~RequestReader();

  // Takes the buffer of the request that the calling thread is processing, so that its payload
  // stays valid after the operation has returned.
  static RequestBufferPool::Buffer TakeCurrentBuffer();
  // The kernel numbers the requests of a connection in the order in which it queues them.
  static std::uint64_t GetCurrentRequestId();

 private:
  void ReadRequests(std::size_t index);
  // Returns false once the connection has ended.
  bool ServeNextRequest(std::size_t index);

  fuse_session* session_;
  RequestBufferPool& buffers_;
  Callback on_end_;
  DispatchBarrier* barrier_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<std::size_t> running_count_;
  LoneReaderMode lone_reader_;
  std::vector<std::jthread> threads_;
};

}  // namespace stripeflow::mount
