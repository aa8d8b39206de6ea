#pragma once

#include <cstdint>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/function.h"
#include "base/result.h"
#include "store/space/disk_space.h"

namespace stripeflow {

struct DiskRead {
  std::uint64_t offset = 0;
  std::vector<MutableByteView> buffers;
  // Runs after a successful read and before its completion, possibly on another thread.
  Callback inspect;
};

// Until a later flush succeeds, a power loss may keep any part of the write.
struct DiskWrite {
  std::uint64_t offset = 0;
  std::vector<ByteView> buffers;
};

// Makes durable every write that completed before it started, also those of an earlier process.
struct DiskFlush {};

struct DiskOperation {
  std::variant<DiskRead, DiskWrite, DiskFlush> request;
  Function<void(Status)> on_done;
  // Whether `on_done` may wait for the chain's next operation, which saves a wake-up of the loop.
  bool may_complete_with_next = false;
};

// One flat address space that holds the superblock and the segments. Bytes that were never written
// read as zeros. Offsets, buffer addresses and buffer sizes are multiples of kBlockSize.
//
// Chains run concurrently and complete in any order. `on_done` runs from the event loop, never
// inside the call, and keeps the buffers alive. After destruction the disk touches no buffer and
// runs no callback.
class Disk {
 public:
  using Completion = Function<void(Status)>;
  static constexpr std::size_t kMaxBufferCount = 1024;

  virtual ~Disk() = default;

  // Runs and completes the operations of the non-empty `chain` in order, also after an error.
  virtual void Submit(std::vector<DiskOperation> chain) = 0;
  // Reserves space for the range, so that writing it cannot fail with ENOSPC. Keeps its contents.
  virtual void Allocate(std::uint64_t offset, std::uint64_t size, Completion on_done) = 0;
  // Returns the space from `size` on to the file system.
  virtual void Truncate(std::uint64_t size, Completion on_done) = 0;
  // When the disk was opened, nothing was stored at or after this offset.
  virtual std::uint64_t GetInitialSize() const { return UINT64_MAX; }
  // The end of what earlier processes have allocated.
  virtual std::uint64_t GetAllocatedSize() const { return 0; }
  // Whether the flush after the first write to allocated space also commits a journal.
  virtual bool HasUnwrittenExtents() const { return false; }
  // How much Allocate can reserve according to the last query, or nullopt if that is unknown.
  virtual std::optional<DiskSpace> GetSpace() const { return std::nullopt; }
  virtual void RefreshSpace(Completion on_done) { on_done({}); }
};

}  // namespace stripeflow
