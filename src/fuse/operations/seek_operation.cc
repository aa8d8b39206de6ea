#include "fuse/operations/seek_operation.h"

#include <unistd.h>

namespace stripeflow::mount {

Task<Status> SeekDataOrHole(Shard& shard, Request& request, std::uint64_t handle_id, off_t offset,
                            int whence) {
  const Handle& handle = shard.files().GetHandle(handle_id);
  std::optional<std::uint64_t> found_offset;
  if (offset >= 0) {
    co_await handle.node->write_behind.Drain();
    const auto start = static_cast<std::uint64_t>(offset);
    co_await handle.node->WriteBackStores({});
    // The range includes the end of the largest file, which is a hole.
    const SeekQuery query{.range = {start, kMaxFileSize - start + 1},
                          .finds_data = whence == SEEK_DATA,
                          .block_size = kBlockSize};
    SF_CO_ASSIGN_OR_RETURN(found_offset, co_await shard.link().engine().Seek(
                                             handle.node->file, query, shard.link().GetDeadline()));
  }
  if (found_offset) {
    request.Reply(fuse_reply_lseek, static_cast<off_t>(*found_offset));
  } else {
    request.ReplyStatus(ENXIO);
  }
  co_return Status();
}

}  // namespace stripeflow::mount
