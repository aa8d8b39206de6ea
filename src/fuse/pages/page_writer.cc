#include "fuse/pages/page_writer.h"

#include <algorithm>

namespace stripeflow::mount {
namespace {

// The descriptors of so many changes would take more space than the pages.
bool IsFragmented(const std::vector<WriteExtent>& changes, ByteView pages) {
  constexpr std::size_t kMinCount = 64;
  constexpr std::size_t kDescriptorSize = 64;
  return changes.size() > std::max(kMinCount, pages.size() / kDescriptorSize);
}

// Writes the pages whole, if their unchanged bytes undo no other write. Returns false otherwise.
Task<Result<bool>> TryReplacePages(ClusterLink& link, FileNode& node, WriteExtent pages,
                                   SessionId session) {
  const std::optional<ByteVector> copies =
      node.page_copies.GetBytes({pages.offset, pages.data.size()});
  // The homes report the old buffered writes of other connections only.
  if (!copies || !node.write_behind.is_idle()) co_return false;
  // The writes of the same engine do not give way to it.
  const auto check_no_writes = [&node, start_time = link.loop().Now()] {
    return node.IsBeingWritten(start_time) ? Status(ESTALE, "this mount writes to the file")
                                           : Status();
  };
  Task<Status> replacement =
      node.appender.Replace(pages.offset, *copies, pages.data, {session}, check_no_writes);
  const Status status = co_await replacement;
  if (status.code() == ETIMEDOUT) co_return status;
  co_return status.ok();
}

}  // namespace

Task<Result<ByteVector>> ReadFileBytes(ClusterLink& link, FileNode& node, Extent extent) {
  if (extent.offset < node.write_behind.GetEndOffset()) co_await node.write_behind.Drain();
  ByteVector bytes(extent.size);
  std::vector<ReadExtent> extents = {{extent.offset, bytes}};
  SF_CO_ASSIGN_OR_RETURN(const std::uint64_t size,
                         co_await link.engine().Read(node.file, std::move(extents),
                                                     link.GetDeadline(), BufferAccess::kExclusive));
  bytes.resize(size);
  co_return bytes;
}

Task<Status> WriteChanges(ClusterLink& link, FileNode& node, WriteExtent pages,
                          KernelPages::Transfer& transfer) {
  std::vector<WriteExtent> changes = node.page_copies.FindChanges(pages.offset, pages.data);
  if (changes.empty()) co_return Status();
  co_await node.write_behind.Drain();
  const SessionId session = node.lock_holders.FindEarliestWriterSession(link.session());
  Semaphore::Permit permit;
  if (IsFragmented(changes, pages.data)) {
    changes = std::vector<WriteExtent>();
    // The holder of the append lock may be waiting for these pages.
    transfer.deadline = TimePoint::min();
    permit = co_await node.fragmented_write_back_mutex.Acquire();
    SF_CO_ASSIGN_OR_RETURN(const bool is_replaced,
                           co_await TryReplacePages(link, node, pages, session));
    transfer.deadline = TimePoint::max();
    if (!is_replaced) changes = node.page_copies.FindChanges(pages.offset, pages.data);
  }
  if (!changes.empty()) {
    SF_CO_RETURN_IF_ERROR(
        co_await link.WriteBackUnderLocks(session, node.file, std::move(changes)));
  }
  node.RecordWrite(/*end_offset=*/0);
  co_return Status();
}

}  // namespace stripeflow::mount
