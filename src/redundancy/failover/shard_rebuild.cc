#include "redundancy/failover/shard_rebuild.h"

#include <spdlog/spdlog.h>

#include "protocol/lost_domains.h"
#include "protocol/placement.h"
#include "protocol/rebuild_reserve.h"
#include "protocol/shard_messages.h"
#include "protocol/status_messages.h"
#include "redundancy/file_cursor.h"
#include "redundancy/reconciler/fragment_window.h"
#include "redundancy/repair/repair_rounds.h"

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
// While the rebuild waits for room, it pauses for this multiple of the last measurement's duration.
constexpr int kMeasurementPauseFactor = 16;
constexpr Duration kFirstUnreadableRetryDelay = 4s;
constexpr Duration kMaxUnreadableRetryDelay = 24 * 60min;

}  // namespace

ShardRebuild::ShardRebuild(RedundancyContext& context)
    : context_(context),
      window_permits_(context.loop, [this] { return GetWindowWeightLimit(); }),
      retries_(context, kConcurrentFileCount) {
  context.HandleCalls(*this, &ShardRebuild::HandleStartRebuild);
  if (context.HasAbsentDisk() || (context.IsActing() && context.GetRecordLoss()))
    tasks_.Spawn(Run());
}

Task<Result<EmptyReply>> ShardRebuild::HandleStartRebuild(StartRebuildRequest request) {
  if (request.incarnation == context_.options.incarnation && !std::exchange(is_requested_, true)) {
    spdlog::info("shard={} skips its rebuild delay: overwritten data is filling another server",
                 context_.server_id());
  }
  co_return EmptyReply();
}

Task<> ShardRebuild::Run() {
  EventLoop& loop = context_.loop;
  while (!context_.GetShardState().is_rebuild_due && !is_requested_)
    co_await SleepFor(loop, kHeartbeatInterval / 4);
  const std::string name = fmt::format("the rebuild of shard={}", context_.server_id());
  co_await RetryUntilDone(context_, name, [this] { return CheckFreeSpace(); });
  spdlog::info("{} starts", name);
  const TimePoint start_time = loop.Now();
  for (const LayoutFilter& is_in_round :
       ListRepairRounds(context_.peers.view(), context_.server_id())) {
    const auto visit_file = [&](const ListedFile& file) -> Task<> {
      if (is_in_round(file.layout)) co_await RebuildFile(file, start_time);
    };
    co_await ForEachFileOfServer(context_, kConcurrentFileCount, visit_file);
  }
  co_await retries_.Drain();
  co_await RetryUntilDone(context_, name, [this] { return context_.host.FinishRepair(); });
  context_.statistics.remaining_bytes = 0;
  spdlog::info("{} ended after {} ms: rebuilt_bytes={}", name, (loop.Now() - start_time) / 1ms,
               context_.statistics.rebuilt_bytes);
  co_await RetryUnreadableFiles();
}

Task<> ShardRebuild::RetryUnreadableFiles() {
  for (Duration delay = kFirstUnreadableRetryDelay; !unreadable_files_.empty();
       delay = std::min(2 * delay, kMaxUnreadableRetryDelay)) {
    co_await SleepFor(context_.loop, delay);
    const std::vector<ListedFile> files = std::exchange(unreadable_files_, {});
    const auto rebuild_file = [&](std::size_t index) {
      return RebuildFile(files[index], context_.loop.Now());
    };
    co_await ForEachConcurrently(files.size(), kConcurrentFileCount, rebuild_file);
    co_await retries_.Drain();
  }
}

// The measurement lists every fragment, so it is skipped if there is room for absent disks that are
// as full as an average survivor.
Task<Status> ShardRebuild::CheckFreeSpace() {
  const ClusterView view = context_.peers.view();
  std::vector<SpaceStatus> spaces;
  std::vector<std::uint64_t> other_sizes;  // Of the other pending rebuilds; 0 if unknown.
  const auto add_server = [&](std::size_t index) -> Task<Status> {
    const ServerInfo& server = view.servers[index];
    if (server.id == context_.server_id() || server.shard.is_rebuilt ||
        !view.MayShareFile(context_.server_id(), server.id))
      co_return Status();
    if (!server.is_live) {
      if (view.ShareFailureDomain(server.id, context_.server_id())) other_sizes.push_back(0);
      co_return Status();
    }
    const StatusRequest request;
    SF_CO_ASSIGN_OR_RETURN(const ServerStatus status,
                           co_await context_.peers.Call(server.id, request, kIndexCallTimeout));
    if (server.IsActing()) {
      other_sizes.push_back(status.rebuild.remaining_bytes);
    } else {
      spaces.push_back(status.space);
    }
    co_return Status();
  };
  SF_CO_RETURN_IF_ERROR(co_await TryForEach(view.servers.size(), kConcurrentCallCount, add_server));
  if (spaces.size() <= GetLossBudget(view)) {
    co_return MakeError(ENOSPC, "data and parity need {} servers, but survivor_count={}",
                        GetLossBudget(view) + 1, spaces.size());
  }
  const SpaceStatus total = SumSpace(spaces);
  // An earlier acting owner may have done a part.
  const std::uint64_t copied_bytes = std::min(total.copied_bytes, total.used_bytes);
  std::uint64_t estimated_size = (total.used_bytes - copied_bytes) / spaces.size();
  estimated_size -= std::min(estimated_size, copied_bytes / (other_sizes.size() + 1));
  std::uint64_t other_bytes = 0;
  for (const std::uint64_t size : other_sizes) other_bytes += size != 0 ? size : estimated_size;
  std::uint64_t& remaining_bytes = context_.statistics.remaining_bytes;
  if (!next_measurement_time_ && HasRoomForRebuild(total, estimated_size + other_bytes)) {
    remaining_bytes = estimated_size;
    co_return Status();
  }
  const TimePoint start_time = context_.loop.Now();
  if (start_time >= next_measurement_time_.value_or(start_time)) {
    remaining_bytes = co_await MeasureRemainingSize();
    next_measurement_time_ =
        context_.loop.Now() + kMeasurementPauseFactor * (context_.loop.Now() - start_time);
  }
  const std::uint64_t needed_bytes = remaining_bytes + other_bytes;
  if (remaining_bytes == 0 || HasRoomForRebuild(total, needed_bytes)) co_return Status();
  co_return MakeError(ENOSPC, "it needs about {} bytes, and the survivors have {} free",
                      needed_bytes, total.available_bytes + total.reserved_bytes);
}

Task<std::uint64_t> ShardRebuild::MeasureRemainingSize() {
  std::uint64_t size = 0;
  const auto add_file = [&](const ListedFile& file) -> Task<> {
    const std::uint64_t data_size = co_await MeasureMissingData(file);
    size += data_size * (1 + GetParityFraction(context_.peers.view(), file.layout.servers));
  };
  co_await ForEachFileOfServer(context_, kConcurrentFileCount, add_file);
  co_return size;
}

Task<std::uint64_t> ShardRebuild::MeasureMissingData(const ListedFile& file) {
  const ServerId shard = context_.server_id();
  const Layout& layout = file.layout;
  const std::size_t server_index =
      std::ranges::find(layout.servers, shard) - layout.servers.begin();
  if (server_index >= layout.stripe_count) co_return 0;
  std::uint64_t size = 0;
  std::optional<WindowRange> range;  // What is appended later is at delegates already.
  const auto add_windows = [&]() -> Task<Status> {
    SF_CO_ASSIGN_OR_RETURN(const FileState state, co_await context_.store.GetFileState(file.id));
    if (!range) range = WindowRange{.end = {layout.GetLocalSize(server_index, state.GetSize())}};
    while (range->start < range->end) {
      SF_CO_ASSIGN_OR_RETURN(
          const LocalWindow window,
          co_await ListWindow(context_.store, file.id, shard, *range, context_.options.page_size));
      for (const WindowFragment& listed : window.fragments) {
        const WindowBound bound = WindowBound::FromKey(listed.entry.fragment.GetKey());
        if (listed.entry.state == FragmentState::kMissing && !listed.live_extents.empty() &&
            bound >= range->start && bound < window.end) {
          size += listed.entry.fragment.GetSize();
        }
      }
      range->start = window.end;
    }
    co_return Status();
  };
  co_await RetryUntilDone(context_, fmt::format("the listing of file={}", file.id), add_windows);
  co_return size;
}

Task<> ShardRebuild::RebuildFile(const ListedFile& file, TimePoint start_time) {
  const auto state = std::make_shared<FileProgress>(FileProgress{
      file,
      start_time,
      {.is_repair = true, .records_losses = true, .window_permits = &window_permits_}});
  const auto finish_file = [this, state] {
    --context_.statistics.remaining_file_count;
    if (state->passes.has_unreadable_data) unreadable_files_.push_back(state->file);
  };
  ++context_.statistics.remaining_file_count;
  return retries_.Run({fmt::format("the rebuild of file={}", file.id),
                       [this, state] { return ContinueFile(*state); }, finish_file});
}

Task<Status> ShardRebuild::ContinueFile(FileProgress& progress) {
  const ListedFile& file = progress.file;
  SF_CO_ASSIGN_OR_RETURN(progress.passes.window_weight, co_await GetWindowWeight(file));
  const ServerId coordinator = GetCoordinator(file.layout, context_.server_id());
  const Status status =
      co_await ReconcileRange(context_, file.id, coordinator, progress.start_time, progress.passes);
  if (status.code() != ESTALE) SF_CO_RETURN_IF_ERROR(status);
  co_return co_await CopyMarks(file);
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
  std::vector<ServerId> holders;
  Status full_disk_error;
  const auto send_state = [&](std::size_t index) -> Task<Status> {
    const ServerId server = file.layout.servers[index];
    const Status status =
        GetStatus(co_await context_.peers.Call(server, request, kIndexCallTimeout));
    if (status.ok()) holders.push_back(server);
    if (status.code() == ENOSPC) full_disk_error = status;
    co_return status.code() == kNoDiskError || status.code() == ENOSPC ? Status() : status;
  };
  SF_CO_RETURN_IF_ERROR(
      co_await TryForEach(file.layout.servers.size(), kConcurrentCallCount, send_state));
  const ClusterView& view = context_.peers.view();
  co_return Placement(view, file.layout).CountDomains(holders) > GetLossBudget(view)
      ? Status()
      : full_disk_error;
}

}  // namespace stripeflow
