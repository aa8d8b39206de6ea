#include "redundancy/shard_rebuild.h"

#include <spdlog/spdlog.h>

#include "protocol/rebuild_reserve.h"
#include "protocol/shard_messages.h"
#include "protocol/status_messages.h"
#include "redundancy/file_cursor.h"
#include "redundancy/reconcile_range.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

// A pass takes tens of round trips, so small files keep the disks busy only in large numbers.
constexpr std::size_t kConcurrentFileCount = 128;
// In pages. The open windows must keep the copies going while others collect their descriptors.
// More would only wait, until their calls time out, and occupy the workers that reclamation needs.
constexpr std::size_t kIdlePageCount = 6;
constexpr std::size_t kThrottledPageCount = 3;
// The fixed cost of a pass counts as this fraction of a page.
constexpr std::size_t kMaxWindowCountPerPage = 16;
constexpr std::size_t kConcurrentCallCount = 64;
constexpr Duration kEstimateInterval = 1min;

}  // namespace

ShardRebuild::ShardRebuild(RedundancyContext& context)
    : context_(context), window_permits_(context.loop, [this] { return GetWindowWeightLimit(); }) {
  if (context.HasAbsentDisk() || (context.IsActing() && context.GetRecordLoss()))
    tasks_.Spawn(Run());
}

Task<> ShardRebuild::Run() {
  EventLoop& loop = context_.loop;
  while (!context_.GetShardState().is_rebuild_due) co_await SleepFor(loop, kHeartbeatInterval / 4);
  const std::string name = fmt::format("the rebuild of shard={}", context_.server_id());
  co_await RetryUntilDone(context_, name, [this] { return CheckRoom(); });
  spdlog::info("{} starts", name);
  const TimePoint start_time = loop.Now();
  const auto rebuild_file = [&](const ListedFile& file) { return RebuildFile(file, start_time); };
  co_await ForEachFileOfServer(context_, kConcurrentFileCount, rebuild_file);
  co_await RetryUntilDone(context_, name, [this] { return context_.host.FinishRepair(); });
  context_.statistics.remaining_bytes = 0;
  spdlog::info("{} ended after {} ms: rebuilt_bytes={}", name, (loop.Now() - start_time) / 1ms,
               context_.statistics.rebuilt_bytes);
}

// Files are striped evenly, so an absent disk is taken to hold as much as an average survivor.
Task<Status> ShardRebuild::CheckRoom() {
  std::vector<ServerId> survivors;
  std::size_t absent_count = 0;
  for (const ServerInfo& server : context_.peers.view().servers) {
    if (server.HasLiveDisk()) survivors.push_back(server.id);
    absent_count += server.HasAbsentDisk();
  }
  std::vector<SpaceStatus> spaces;
  const auto add_space = [&](std::size_t index) -> Task<Status> {
    const StatusRequest request;
    SF_CO_ASSIGN_OR_RETURN(
        const ServerStatus status,
        co_await context_.peers.Call(survivors[index], request, kIndexCallTimeout));
    spaces.push_back(status.space);
    co_return Status();
  };
  SF_CO_RETURN_IF_ERROR(co_await TryForEach(survivors.size(), kConcurrentCallCount, add_space));
  if (survivors.size() < 2) {
    co_return MakeError(ENOSPC, "data and parity need 2 servers, but survivor_count={}",
                        survivors.size());
  }
  const SpaceStatus total = SumSpace(spaces);
  // An earlier acting owner may have done a part.
  const std::uint64_t copied_bytes = std::min(total.copied_bytes, total.used_bytes);
  const auto get_needed_bytes = [&](std::uint64_t shard_size) {
    return shard_size * absent_count - std::min(shard_size * absent_count, copied_bytes);
  };
  std::uint64_t shard_size = (total.used_bytes - copied_bytes) / survivors.size();
  // A server that was added later holds less.
  if (!HasRoomForRebuild(total, get_needed_bytes(shard_size)) &&
      context_.loop.Now() >= next_estimate_time_) {
    SF_CO_ASSIGN_OR_RETURN(shard_size, co_await EstimateShardSize(shard_size));
    next_estimate_time_ = context_.loop.Now() + kEstimateInterval;
  }
  const std::uint64_t needed_bytes = get_needed_bytes(shard_size);
  context_.statistics.remaining_bytes = needed_bytes / std::max<std::size_t>(absent_count, 1);
  if (shard_size == 0 || HasRoomForRebuild(total, needed_bytes)) co_return Status();
  co_return MakeError(ENOSPC, "it needs about {} bytes, and the survivors have {} free",
                      needed_bytes, total.available_bytes + total.reserved_bytes);
}

Task<Result<std::uint64_t>> ShardRebuild::EstimateShardSize(std::uint64_t max_bytes) {
  std::uint64_t size = 0;
  for (FileCursor cursor(context_); cursor.has_more() && size < max_bytes;) {
    SF_CO_ASSIGN_OR_RETURN(const std::vector<ListedFile> files, co_await cursor.ListNextPage());
    const auto add_file = [&](std::size_t index) -> Task<Status> {
      SF_CO_ASSIGN_OR_RETURN(const FileState state,
                             co_await context_.store.GetFileState(files[index].id));
      const Layout& layout = files[index].layout;
      const std::size_t server_index =
          std::ranges::find(layout.servers, context_.server_id()) - layout.servers.begin();
      const std::uint64_t data_size = server_index < layout.stripe_count
                                          ? layout.GetLocalSize(server_index, state.GetSize())
                                          : 0;
      // At worst, the parity is a copy.
      size = std::min(max_bytes, size + data_size + state.GetSize() / layout.servers.size());
      co_return Status();
    };
    SF_CO_RETURN_IF_ERROR(co_await TryForEach(files.size(), kConcurrentFileCount, add_file));
  }
  co_return size;
}

Task<> ShardRebuild::RebuildFile(const ListedFile& file, TimePoint start_time) {
  ++context_.statistics.remaining_file_count;
  const std::string name = fmt::format("the rebuild of file={}", file.id);
  const ServerId coordinator = GetCoordinator(file.layout, context_.server_id());
  ReconcileProgress progress{
      .is_repair = true, .records_losses = true, .window_permits = &window_permits_};
  const auto reconcile = [&]() -> Task<Status> {
    SF_CO_ASSIGN_OR_RETURN(progress.window_weight, co_await GetWindowWeight(file));
    co_return co_await ReconcileRange(context_, file.id, coordinator, start_time, progress);
  };
  co_await RetryUntilDone(context_, name, reconcile);
  co_await RetryUntilDone(context_, name, [&] { return CopyMarks(file); });
  --context_.statistics.remaining_file_count;
}

std::size_t ShardRebuild::GetWindowWeightLimit() const {
  return context_.options.page_size *
         (context_.throttle.IsClusterActive() ? kThrottledPageCount : kIdlePageCount);
}

Task<Result<std::size_t>> ShardRebuild::GetWindowWeight(const ListedFile& file) {
  SF_CO_ASSIGN_OR_RETURN(const FileState state, co_await context_.store.GetFileState(file.id));
  const std::uint64_t local_size =
      std::min(state.GetSize() / file.layout.stripe_count, GetRegionSize(context_));
  co_return std::max<std::size_t>(
      local_size / context_.settings.chunk_size,
      DivideRoundingUp(context_.options.page_size, kMaxWindowCountPerPage));
}

Task<Status> ShardRebuild::CopyMarks(const ListedFile& file) {
  SF_CO_ASSIGN_OR_RETURN(FileState state, co_await context_.store.GetFileState(file.id));
  state.truncates.clear();  // Every server gets them as events.
  if (state.is_deleted || state == FileState()) co_return Status();
  const MergeStateRequest request{file.id, state};
  const auto send_state = [&](std::size_t index) -> Task<Status> {
    const auto reply =
        co_await context_.peers.Call(file.layout.servers[index], request, kIndexCallTimeout);
    co_return reply.status().code() == kNoDiskError ? Status() : reply.status();
  };
  co_return co_await TryForEach(file.layout.servers.size(), kConcurrentCallCount, send_state);
}

}  // namespace stripeflow
