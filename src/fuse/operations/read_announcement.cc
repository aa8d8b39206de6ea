#include "fuse/operations/read_announcement.h"

#include "base/run_on_executor.h"
#include "client/cache/cached_file.h"
#include "fuse/callers/blocked_call.h"
#include "fuse/mount.h"

namespace stripeflow::mount {

Task<> AnnounceReadCall(Shard& shard, const Request& request, EngineFilePtr file, Extent extent) {
  const std::uint64_t block_size = client::CachedFile::GetBlockExtent(file->handle.layout, 0).size;
  const CallRequest probe{
      request.caller().pid, {shard.mount().connection().device, file->handle.id}, extent};
  if (probe.thread_id == 0 ||
      !file->read_streams.BeginAnnouncement(extent, block_size, shard.loop().Now()))
    co_return;
  const auto find_call = [probe] { return FindBlockedCall(probe, [] { return true; }); };
  const std::optional<BlockedCall> call =
      co_await RunOnExecutor(shard.loop(), shard.executor(), find_call);
  if (call) file->read_streams.AnnounceCall(call->extent);
}

}  // namespace stripeflow::mount
