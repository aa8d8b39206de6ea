#pragma once

#include <aio.h>

#include <atomic>
#include <chrono>
#include <memory>
#include <span>

#include "mount_protocol/shim_protocol.h"
#include "preload/descriptor.h"

// The process's shared buffers. The table is lock-free, nobody waits for an entry, and a forked
// child starts with an empty one.
namespace stripeflow::preload {

// The request of POSIX aio whose transfer uses a buffer.
struct AsynchronousRequest {
  std::atomic<aiocb*> block;
  std::atomic<int> descriptor;
  FileKey file;
  bool is_write;
  std::chrono::nanoseconds poll_time;  // Of the latest ioctl.
};

// The bytes of a file at the start of a buffer: see kFillWindowIoctl.
struct Window {
  FileKey file;
  std::uint64_t offset;
  std::uint64_t size;
  std::chrono::nanoseconds expiry;
  std::chrono::nanoseconds use_time;
};

// All zeros is an unused entry. Only the thread that has locked it uses the other members.
struct SharedBuffer {
  std::byte* data() const { return reinterpret_cast<std::byte*>(header + 1); }
  // For a buffer that the mount has revoked or may still be using.
  void Discard();
  // Whether the window answers a read that has begun by now.
  bool HasCurrentWindow() const;

  std::atomic<bool> is_locked;
  SharedBufferHeader* header;
  std::uint64_t mount_key;
  std::uint64_t id;
  std::size_t requested_capacity;
  std::size_t capacity;
  AsynchronousRequest request;
  Window window;
};

struct BufferUnlocker {
  void operator()(SharedBuffer* buffer) const { buffer->is_locked = false; }
};
// Hold a SignalGuard for as long as one exists.
using BufferLock = std::unique_ptr<SharedBuffer, BufferUnlocker>;

// Returns null if another thread has the lock.
BufferLock TryLockBuffer(SharedBuffer& buffer);
// Also returns null if an asynchronous transfer uses the buffer. Discards a revoked one.
BufferLock TryLockIdleBuffer(SharedBuffer& buffer);

// Returns an idle buffer without a window for a transfer of `size` bytes, which may exceed its
// capacity. A new one is registered through `descriptor`. Returns null if the table is full or the
// mount refuses.
BufferLock AcquireBuffer(int descriptor, std::uint64_t mount_key, std::size_t size);

// Returns the entries that have ever been used.
std::span<SharedBuffer> GetBuffers();

}  // namespace stripeflow::preload
