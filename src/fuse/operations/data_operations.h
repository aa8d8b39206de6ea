#pragma once

#include "fuse/async_io/overlap_table.h"
#include "fuse/async_io/write_sequence.h"
#include "fuse/callers/call_kind.h"
#include "fuse/connection/request_reader.h"
#include "fuse/data/staged_write_table.h"
#include "fuse/io_uring/ring_offset_guard.h"
#include "fuse/pages/page_drops.h"
#include "fuse/shard.h"

namespace stripeflow::mount {

struct ReadCall {
  // Only a direct read names a lock owner.
  bool fills_page_cache() const { return accessor.owner == 0; }

  FileId file = 0;
  Accessor accessor;
  Extent extent;
  int flags = 0;  // The descriptor's current status flags.
  std::shared_ptr<RingOffsetGuard> ring_guard;
  RingOffsetGuard::TransferPtr ring_transfer;
  std::uint64_t page_loss_count = CountEndedPageLosses();  // At the request's arrival.
  std::uint64_t request_id = RequestReader::GetCurrentRequestId();
  PathRotation::Token rotation_token;
  bool is_file_being_written = false;  // By this mount.
};

struct WriteCall {
  // See StageCall.
  struct Staging {
    std::shared_ptr<const StagedData> data;
    ByteView request_data;
    std::shared_ptr<const void> token;  // See ThreadWrites::staging_token.
  };

  Extent GetKernelExtent() const { return {kernel_offset, data.size()}; }
  bool MayBeAppend() const { return may_be_append || (flags & O_APPEND) != 0; }

  Accessor accessor;
  std::uint64_t kernel_offset = 0;
  std::uint64_t offset = 0;    // In the file. ResolveWrite sets it.
  ByteView data;               // Inside `buffer`, or that of `staging`.
  int flags = 0;               // The descriptor's current status flags.
  SystemCallInfo system_call;  // ResolveWrite sets it if the request may be an append.
  bool is_copy = false;
  bool may_be_append = false;
  bool has_inode_size = false;     // As its offset: see KernelSize::MayBeInodeSize.
  bool holds_inode_lock = true;    // False if it may be asynchronous.
  bool clears_privileges = false;  // The caller lacks CAP_FSETID.
  std::shared_ptr<const void> writer_registration;  // See RegisterWriter.
  std::shared_ptr<RingOffsetGuard> ring_guard;
  RingOffsetGuard::TransferPtr ring_transfer;
  RequestBufferPool::Buffer buffer;
  KernelSize::WriteToken token;
  QuotaReservation reservation;
  std::shared_ptr<ThreadWrites> thread;  // Null if the request has no visible thread.
  std::optional<Staging> staging;
  std::uint64_t request_id = RequestReader::GetCurrentRequestId();
  PathRotation::Token rotation_token;
  std::unique_ptr<WriteSequence::Ticket> ticket;       // Only on the file's shard.
  std::unique_ptr<OverlapTable::Entry> overlap_entry;  // Only with async I/O.
};

// Waits for the buffered writes that may change `extent`.
Task<> DrainBeforeRead(FileNode& node, Extent extent);
// Returns the part of `buffer` that was filled.
Task<Result<ByteView>> ReadData(ClusterLink& link, EngineFilePtr file, Extent extent,
                                std::byte* buffer, TimePoint* progress_time = nullptr);

Task<Status> Read(Shard& shard, Request& request, ReadCall call);
Task<Status> Write(Shard& shard, Request& request, WriteCall call);
// Serves copy_file_range, which the kernel would otherwise serve from its page cache. It runs on
// the source's shard and copies at most one buffer. `write` has no data yet.
Task<Status> Copy(Shard& shard, Request& request, std::uint64_t source_handle_id, Extent source,
                  FileId target, WriteCall write);
// Serves fallocate.
Task<Status> Allocate(Shard& shard, Request& request, std::uint64_t handle_id, int mode,
                      Extent extent);
// Part of setattr, so it does not reply. `handle_id` may be 0.
Task<Status> Truncate(Shard& shard, const Request& request, std::shared_ptr<FileNode> node,
                      std::uint64_t size, std::uint64_t handle_id);

}  // namespace stripeflow::mount
