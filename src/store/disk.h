#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/function.h"
#include "base/result.h"
#include "store/disk_space.h"

namespace stripeflow {

// In bytes for each second. A disk that reaches it gets larger writes and more concurrent reads.
inline constexpr double kMinFastDiskRate = 1 * kGiB;

// One flat address space that holds the superblock and the segments. Bytes that were never written
// read as zeros. Offsets, buffer addresses and buffer sizes are multiples of kBlockSize.
//
// Operations run concurrently and complete in any order. `on_done` runs from the event loop, never
// inside the call, and keeps the buffers alive. After destruction the disk touches no buffer and
// runs no callback.
class Disk {
 public:
  using Completion = Function<void(Status)>;
  static constexpr std::size_t kMaxBufferCount = 1024;

  virtual ~Disk() = default;

  // After a successful read, `inspect` runs before `on_done`, possibly on another thread.
  virtual void Read(std::uint64_t offset, std::vector<MutableByteView> buffers, Callback inspect,
                    Completion on_done) = 0;
  // Until a later Flush succeeds, a power loss may keep any part of the write.
  virtual void Write(std::uint64_t offset, std::vector<ByteView> buffers, Completion on_done) = 0;
  // Makes durable every write that completed before the call, also those of an earlier process.
  virtual void Flush(Completion on_done) = 0;
  // A Write and then a Flush, with their completions in that order.
  virtual void WriteAndFlush(std::uint64_t offset, std::vector<ByteView> buffers,
                             Completion on_written, Completion on_flushed) {
    Write(offset, std::move(buffers),
          [this, on_written = std::move(on_written),
           on_flushed = std::move(on_flushed)](Status status) mutable {
            Flush(std::move(on_flushed));
            on_written(std::move(status));
          });
  }
  // Reserves space for the range, so that writing it cannot fail with ENOSPC. Keeps its contents.
  virtual void Allocate(std::uint64_t offset, std::uint64_t size, Completion on_done) = 0;
  // When the disk was opened, nothing was stored at or after this offset.
  virtual std::uint64_t GetInitialSize() const { return UINT64_MAX; }
  // How much Allocate can reserve according to a recent query, or nullopt if that is unknown.
  virtual std::optional<DiskSpace> GetSpace() const { return std::nullopt; }
};

}  // namespace stripeflow
