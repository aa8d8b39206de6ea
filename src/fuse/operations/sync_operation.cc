#include "fuse/operations/sync_operation.h"

#include "fuse/mount.h"
#include "fuse/run_on_shard.h"

namespace stripeflow::mount {
namespace {

// Each write-back takes a thread.
constexpr std::size_t kMaxFileCount = 8;

// Unlike fsync, it leaves the failure for the handle's own calls.
Status GetUnreportedFailure(const Handle& handle) {
  if (!handle.can_write()) return {};
  const FileNode& node = *handle.node;
  if (handle.known_write_back_failure != node.write_back_failure) return *node.write_back_failure;
  if (handle.known_store_failure != node.store_failure) return *node.store_failure;
  return handle.GetBufferedWriteStatus();
}

Task<> SynchronizeFile(FileNode& node) {
  co_await node.WriteBackStores({});
  co_await node.mapped_pages.SecureStores();
  co_await node.WaitUntilVisible();
  co_await node.write_behind.RemoveIntent();
}

Task<Status> SynchronizeShard(Shard& shard) {
  // The copies outlast a concurrent close.
  std::map<FileId, std::vector<Handle>> handles_by_file;
  for (const auto& [id, handle] : shard.files().handles()) {
    if (!handle.can_write()) continue;
    handles_by_file[handle.node->id].push_back(
        {.node = handle.node,
         .flags = handle.flags,
         .failure_count = handle.failure_count,
         .known_write_back_failure = handle.known_write_back_failure,
         .known_store_failure = handle.known_store_failure});
  }
  std::vector<FileNode*> nodes;
  nodes.reserve(handles_by_file.size());
  for (const auto& [file, handles] : handles_by_file) nodes.push_back(handles[0].node.get());
  co_await ForEachConcurrently(nodes.size(), kMaxFileCount,
                               [&](std::size_t index) { return SynchronizeFile(*nodes[index]); });
  for (const auto& [file, handles] : handles_by_file) {
    for (const Handle& handle : handles) SF_CO_RETURN_IF_ERROR(GetUnreportedFailure(handle));
  }
  co_return Status();
}

}  // namespace

Task<Status> SynchronizeMount(Shard& shard, Request& request) {
  // As on a local file system.
  request.SetInterruptPolicy(InterruptPolicy::kFatalSignal);
  Status first_failure;
  for (const auto& target : shard.mount().GetDataShards()) {
    Task<Status> flush = RunOnShard<Status>(
        shard, *target, [owner = target.get()] { return SynchronizeShard(*owner); });
    const Status status = co_await flush;
    if (first_failure.ok()) first_failure = status;
  }
  SF_CO_RETURN_IF_ERROR(first_failure);
  request.Reply(fuse_reply_ioctl, 0, nullptr, 0);
  co_return Status();
}

}  // namespace stripeflow::mount
