#include "redundancy/repair/disk_repair.h"

#include <spdlog/spdlog.h>

#include "redundancy/catch_up/protection_check.h"
#include "redundancy/file_cursor.h"
#include "redundancy/store_access.h"

namespace stripeflow {
namespace {

constexpr std::size_t kQueueFileCount = 16;
constexpr std::size_t kProtectFileCount = 16;
constexpr std::size_t kScrubFileCount = 4;
constexpr Duration kFirstRetryDelay = 1s;
constexpr Duration kRetryDuration = 15s;

}  // namespace

DiskRepair::DiskRepair(RedundancyContext& context, CatchUp& catch_up, FragmentRecovery& recovery,
                       Scrubber& scrubber)
    : context_(context),
      catch_up_(catch_up),
      scrubber_(scrubber),
      start_time_(context.loop.Now()),
      repair_queue_(context, recovery),
      retries_(context, kProtectFileCount) {
  if (needs_scrub_ && context.repair.IsScanningAfterReturn()) context.repair.NoteUnverifiedData();
  if (context.repair.IsRepairing()) tasks_.Spawn(Run());
}

Task<> DiskRepair::Run() {
  EventLoop& loop = context_.loop;
  RedundancyStatistics& statistics = context_.statistics;
  co_await catch_up_.WaitUntilAllCaughtUp();
  spdlog::info("caught up after {:.3f} s: missing_bytes={}", ToSeconds(loop.Now() - start_time_),
               statistics.remaining_bytes);
  recent_files_ = catch_up_.TakeRecentFiles();
  statistics.remaining_file_count = recent_files_.size();
  if (context_.repair.has_lost_records()) {
    statistics.remaining_file_count =
        co_await ForEachAffectedFile(&DiskRepair::QueueFile, kQueueFileCount);
    co_await repair_queue_.Drain();
    spdlog::info("rebuilt after {:.3f} s: rebuilt_bytes={}", ToSeconds(loop.Now() - start_time_),
                 statistics.rebuilt_bytes);
  }
  // Delegates keep their copies until then, and the passes may need that space.
  const bool scrubs_first = context_.repair.has_unverified_data();
  if (scrubs_first) co_await ForEachAffectedFile(&DiskRepair::ScrubFile, kScrubFileCount);
  context_.repair.FinishScrub();
  statistics.remaining_bytes = 0;
  std::uint64_t file_count = co_await SkipProtectedFiles();
  file_count += co_await ForEachAffectedFile(&DiskRepair::ProtectFile, kProtectFileCount);
  co_await retries_.Drain();
  co_await RetryUnreadableFiles();
  if (needs_scrub_ && !scrubs_first)
    co_await ForEachAffectedFile(&DiskRepair::ScrubFile, kScrubFileCount);
  const auto finish_repair = [this] { return FinishRepair(); };
  co_await RetryUntilDone(context_, "the end of the repair", finish_repair);
  spdlog::info("protected after {:.3f} s: file_count={}", ToSeconds(loop.Now() - start_time_),
               file_count);
  statistics.remaining_file_count = 0;
  recent_files_.clear();
  context_.repair.FinishRepair();
}

// A stale disk that has got no record since would still end before the published position, and
// count as lost again at the next start. So this appends a record that changes nothing.
Task<Status> DiskRepair::FinishRepair() {
  const Variable variable = Variable::kStablePosition;
  const Record record = SetVariable{variable, context_.store.GetVariable(variable)};
  SF_CO_RETURN_IF_ERROR(co_await AppendRecord(context_, record));
  co_return co_await context_.host.FinishRepair();
}

Task<std::uint64_t> DiskRepair::ForEachAffectedFile(FileStep step, std::size_t concurrency) {
  if (!context_.HasStaleDisk()) {
    const auto run_step = [&](std::size_t index) { return (this->*step)(recent_files_[index]); };
    co_await ForEachConcurrently(recent_files_.size(), concurrency, run_step);
    co_return recent_files_.size();
  }
  std::uint64_t file_count = 0;
  for (const LayoutFilter& is_in_round :
       ListRepairRounds(context_.peers.view(), context_.server_id())) {
    const auto run_step = [&](const ListedFile& file) -> Task<> {
      if (!is_in_round(file.layout)) co_return;
      const AffectedFile affected{file.id, GetCoordinator(file.layout, context_.server_id()),
                                  std::vector(1, kAllOffsets)};
      co_await (this->*step)(affected);
    };
    file_count = co_await ForEachFileOfServer(context_, concurrency, run_step);
    co_await repair_queue_.Drain();
  }
  co_return file_count;
}

bool DiskRepair::WidensGroups() const {
  if (!context_.HasStaleDisk()) return context_.repair.has_rebuild_copies();
  // A stale disk cannot tell the copies of a rebuild from those of clients.
  return !context_.repair.has_lost_records() || context_.GetShardState().has_returned;
}

Task<> DiskRepair::QueueFile(AffectedFile file) { return repair_queue_.AddFile(file.id); }

Task<> DiskRepair::ScrubFile(AffectedFile file) { return scrubber_.ScrubFile(file.id); }

Task<std::size_t> DiskRepair::SkipProtectedFiles() {
  if (WidensGroups()) co_return 0;
  const std::set<FileId> ids = co_await FindProtectedFiles(context_, recent_files_, start_time_);
  if (ids.empty()) co_return 0;
  const Status status = co_await MarkAsRecent(ids);
  if (!status.ok()) co_return 0;
  std::erase_if(recent_files_, [&](const AffectedFile& file) { return ids.contains(file.id); });
  context_.statistics.remaining_file_count = recent_files_.size();
  co_return ids.size();
}

Task<Status> DiskRepair::MarkAsRecent(std::set<FileId> files) {
  const auto mark_next_file = [&](std::size_t /*index*/) -> Task<Status> {
    const Record record = UpdateFile{files.extract(files.begin()).value()};
    const Status status = co_await AppendRecord(context_, record);
    context_.recent_ranges.NoteEverything();
    co_return status.code() == ESTALE ? Status() : status;
  };
  co_return co_await TryForEach(files.size(), context_.options.page_size, mark_next_file);
}

Task<> DiskRepair::ProtectFile(AffectedFile file) {
  const auto state = std::make_shared<FileProgress>(FileProgress{std::move(file)});
  ReconcileProgress& progress = state->passes;
  progress.is_repair = true;
  // A stale disk has lost parity everywhere, so digests would only add work.
  progress.skips_protected = !context_.HasStaleDisk() && !WidensGroups();
  // A placeholder turns the bytes of a failed write into EIO if their home loses its disk, so a
  // transient read error must not cause one.
  progress.records_losses = min_pass_time_ >= retry_deadline_;
  progress.widens_groups = WidensGroups();
  const auto finish_file = [this, state] {
    if (state->passes.has_unreadable_data) unreadable_files_.push_back(std::move(state->file));
    std::uint64_t& remaining_count = context_.statistics.remaining_file_count;
    if (remaining_count != 0) --remaining_count;
  };
  return retries_.Run({fmt::format("the protection of file={}", state->file.id),
                       [this, state] { return ContinueFile(*state); }, finish_file});
}

Task<Status> DiskRepair::ContinueFile(FileProgress& progress) {
  for (; progress.range_index < progress.file.ranges.size(); ++progress.range_index) {
    const Extent range = progress.file.ranges[progress.range_index];
    if (!std::exchange(progress.has_started_range, true))
      progress.passes.range = {{range.offset}, {range.end()}};
    SF_CO_RETURN_IF_ERROR(co_await ProtectRange(progress.file, progress.passes));
    progress.has_started_range = false;
  }
  co_return Status();
}

Task<Status> DiskRepair::ProtectRange(AffectedFile& file, ReconcileProgress& progress) {
  if (file.coordinator == kNoServer) {
    SF_CO_ASSIGN_OR_RETURN(const LayoutPtr layout, co_await context_.layouts.GetLayout(file.id));
    if (!IsInServerSet(*layout, context_.server_id())) co_return Status();
    file.coordinator = GetCoordinator(*layout, context_.server_id());
  }
  SF_CO_RETURN_IF_ERROR(
      co_await ReconcileRange(context_, file.id, file.coordinator, min_pass_time_, progress));
  std::set<FileId> files = {file.id};
  co_return co_await MarkAsRecent(std::move(files));
}

Task<> DiskRepair::RetryUnreadableFiles() {
  // Bounded by time, because a pass over data that is really lost can take long.
  retry_deadline_ = context_.loop.Now() + kRetryDuration;
  for (Duration delay = kFirstRetryDelay; min_pass_time_ < retry_deadline_; delay *= 2) {
    const std::vector<AffectedFile> files = std::exchange(unreadable_files_, {});
    if (files.empty()) break;
    co_await SleepFor(context_.loop, delay);
    min_pass_time_ = context_.loop.Now();
    const auto protect_file = [&](std::size_t index) { return ProtectFile(files[index]); };
    co_await ForEachConcurrently(files.size(), kProtectFileCount, protect_file);
    co_await retries_.Drain();
  }
  unreadable_files_.clear();
}

}  // namespace stripeflow
