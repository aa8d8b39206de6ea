#pragma once

#include <atomic>
#include <chrono>
#include <memory>
#include <span>

#include "mount_protocol/shim_protocol.h"
#include "preload/descriptor.h"

// The process's shared buffers. The table is lock-free, nobody waits for an entry, and a forked
// child starts with an empty one.
namespace stripeflow::preload {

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
  // For a buffer that the mount does not have.
  void Discard();
  // Whether the window answers a read that has begun by now.
  bool HasCurrentWindow() const;

  std::atomic<bool> is_locked;
  SharedBufferHeader* header;
  std::uint64_t mount_key;
  std::uint64_t id;
  std::size_t requested_capacity;
  std::size_t capacity;
  // Kept here, so that a child of a signal handler cannot send its parent's.
  TransferMessage message;
  Window window;
};

struct BufferUnlocker {
  void operator()(SharedBuffer* buffer) const;
};
// A signal handler that jumps past its destruction leaves the entry locked for good.
using BufferLock = std::unique_ptr<SharedBuffer, BufferUnlocker>;

// Returns null if the buffer is locked. Discards a revoked one.
BufferLock TryLockIdleBuffer(SharedBuffer& buffer);

// Returns an idle buffer without a window for a transfer of `size` bytes, which may exceed its
// capacity. A new one is registered through `descriptor`. Returns null if the table is full or the
// mount refuses.
BufferLock AcquireBuffer(int descriptor, std::uint64_t mount_key, std::size_t size);

// Returns the entries that have ever been used.
std::span<SharedBuffer> GetBuffers();

}  // namespace stripeflow::preload
