#include <spdlog/spdlog.h>

#include <deque>
#include <functional>
#include <map>

#include "base/run_on_executor.h"
#include "store/log/log_reader.h"
#include "store/log/log_verifier.h"
#include "store/log/recovery.h"
#include "store/log/replaced_segment_search.h"
#include "store/open_store.h"
#include "store/space/layout_optimizer.h"
#include "store/space/space_manager.h"

namespace stripeflow {
namespace {

constexpr std::size_t kLookupJobCount = 2;
constexpr std::size_t kListingJobCount = 1;

SharedBytes AlignAddress(SharedBytes data) {
  if (reinterpret_cast<std::uintptr_t>(data.view.data()) % kBlockSize == 0) return data;
  // The copy keeps the owner, so that the time of its release does not depend on an address.
  const auto copy = std::make_shared<std::pair<BlockBuffer, SharedBytes>>(data.view.size(), data);
  std::ranges::copy(data.view, copy->first.view().begin());
  return {copy->first.view(), copy};
}

PendingAppend MakePendingAppend(LogEntry entry, SharedBytes data, CommitHandler on_commit) {
  entry.data_size = static_cast<std::uint32_t>(data.view.size());
  // The layout depends on the size alone, never on an address, so that a simulation replays.
  entry.is_aligned = entry.data_size != 0 && entry.data_size % kBlockSize == 0;
  if (entry.is_aligned) data = AlignAddress(std::move(data));
  const std::size_t encoded_size = Encode(entry).size();
  return {.entry = std::move(entry),
          .encoded_size = encoded_size,
          .data = std::move(data),
          .ticket = {.on_commit = std::move(on_commit)}};
}

// Connects the parts of the store, and admits appends against the usable space. A record passes
// through LogWriter and IndexCommitter, and always ends in FinishAppend.
class LogStore final : public Store, LogWriter::Listener, IndexCommitter::Listener {
 public:
  LogStore(EventLoop& loop, StoreDevices devices, const StoreOptions& options,
           const RecoveredLog& log)
      : loop_(loop),
        devices_(std::move(devices)),
        options_(options),
        geometry_{log.superblock.log_id, log.superblock.segment_size},
        has_lost_records_(log.has_lost_records),
        was_closed_cleanly_(log.superblock.is_closed_cleanly && !log.has_lost_records),
        verification_backlog_(log.verification_backlog),
        append_finished_(loop),
        device_(loop, *devices_.disk, options.disk_limits),
        segments_(options, geometry_.segment_size, log.summary.segments, log.summary.head->cursor),
        superblock_(loop, device_, log.superblock, BindFailureHandler()),
        lookups_(loop, *devices_.executor, *devices_.index, kLookupJobCount, BindFailureHandler()),
        listings_(loop, *devices_.executor, *devices_.index, kListingJobCount,
                  BindFailureHandler()),
        reader_(loop, device_, geometry_, segments_, options),
        writer_(loop, device_, geometry_, segments_, log.summary.head->cursor, *this),
        committer_(loop, *devices_.executor, *devices_.index, log.summary, segments_, *this),
        cleaner_(loop, device_, geometry_, segments_, listings_,
                 std::bind_front(&LogStore::AppendMove, this)),
        space_({loop, *devices_.executor, *devices_.index, *devices_.disk, device_, segments_,
                superblock_, writer_, committer_, cleaner_, *this},
               geometry_, options),
        optimizer_({loop, device_, segments_, listings_, reader_, cleaner_,
                    std::bind_front(&LogStore::SaveRewrittenGeneration, this)},
                   geometry_, options) {
    segments_.Retain(log.retained_segments);
    committer_.set_index_read_only(log.is_index_read_only);
  }

  // Operations in progress use buffers that the other members own.
  ~LogStore() override { devices_.disk.reset(); }

  std::optional<StoreIdentity> GetIdentity() const override {
    const Superblock& superblock = superblock_.superblock();
    return superblock.sequence != 0 ? std::optional(superblock.identity) : std::nullopt;
  }
  bool WasClosedCleanly() const override { return was_closed_cleanly_; }
  Incarnation GetLastIncarnation() const override { return superblock_.superblock().incarnation; }
  bool HasLostRecords() const override { return has_lost_records_; }

  Task<Status> VerifyAllSegments() override {
    // Recovery has verified them.
    if (has_lost_records_) co_return Status();
    LogVerifier verifier(loop_, device_, *devices_.executor, *devices_.index, geometry_,
                         segments_.ListUsedSegments(), segments_.head(),
                         superblock_.superblock().flushed_position);
    const Status status = co_await verifier.VerifyAll();
    if (status.code() != kIndexDamagedError) co_return status;
    const LogPosition next_position = GetPosition() + 1;
    SF_CO_RETURN_IF_ERROR(co_await superblock_.RecordLoss(next_position, next_position));
    co_return status;
  }

  Task<Result<std::vector<FileId>>> FindFilesInReplacedSegments() override {
    ReplacedSegmentSearch search{device_,   geometry_, segments_,
                                 listings_, reader_,   verification_backlog_};
    co_return co_await search.FindFiles();
  }

  Task<Status> ScrubMetadata() override {
    SF_CO_RETURN_IF_ERROR(failure_);
    Task<Status> scrub = RunOnExecutor(loop_, *devices_.executor, [&index = *devices_.index] {
      SF_RETURN_IF_ERROR(index.Flush());
      return index.Scrub();
    });
    Status status = co_await scrub;
    if (status.code() == kIndexReadOnlyError) co_return Status(ENOSPC, status.message());
    if (status.ok()) status = co_await superblock_.RewriteCopies();
    if (!status.ok()) HandleFailure(status);
    co_return failure_;
  }

  Task<Status> Start(StoreIdentity identity, Incarnation incarnation) override {
    SF_CO_RETURN_IF_ERROR(ValidateStart(identity, incarnation));
    SF_CO_RETURN_IF_ERROR(co_await superblock_.RecordState(identity, incarnation, false));
    if (incarnation == 0) co_return Status();
    device_.EnableProbes([this] { return MakeProbeOffsetGenerator(); });
    co_await device_.Probe();
    SF_CO_RETURN_IF_ERROR(co_await space_.Start());
    state_ = State::kRunning;
    writer_.SetIncarnation(incarnation);
    committer_.Start();
    space_.Update();
    if (options_.rewrites_when_idle && !committer_.is_index_read_only()) {
      optimizer_.Start(GetVariable(Variable::kRewrittenGeneration));
    }
    if (devices_.on_start) devices_.on_start();
    co_return Status();
  }

  Task<Status> Close() override {
    if (std::exchange(state_, State::kClosed) != State::kRunning) co_return failure_;
    optimizer_.Stop();
    // Pending records may need the cleaner, and the cleaner's own records must then commit too.
    co_await WaitForPendingAppends();
    space_.Stop();
    co_await WaitForPendingAppends();
    SF_CO_RETURN_IF_ERROR(failure_);
    SF_CO_RETURN_IF_ERROR(co_await space_.WriteCheckpoint());
    const Superblock& superblock = superblock_.superblock();
    co_return co_await superblock_.RecordState(superblock.identity, superblock.incarnation, true);
  }

  void SetFailureHandler(Function<void(const Status&)> handler) override {
    on_failure_ = std::move(handler);
    if (!failure_.ok()) ReportFailure();
  }

  LogPosition GetPosition() const override { return committer_.position(); }
  std::uint64_t GetVariable(Variable variable) const override {
    return committer_.GetVariable(variable);
  }
  LogPosition GetMaxMemberPosition(ServerId home) const override {
    return committer_.GetMaxMemberPosition(home, kMaxIncarnation + 1);
  }
  LogPosition GetMaxEarlierMemberPosition(const Dependency& home) const override {
    return committer_.GetMaxMemberPosition(home.server, home.incarnation);
  }
  LogPosition GetPeerPosition(ServerId server) const override {
    return committer_.GetPeerPosition(server);
  }

  StoreStatistics GetStatistics() const override {
    StoreStatistics statistics;
    statistics.used_bytes = segments_.live_size();
    std::uint64_t usable_size = segments_.GetUsableSize();
    statistics.capacity_bytes = GetClientCapacity(usable_size);
    if (const std::optional<DiskSpace> space = devices_.disk->GetSpace()) {
      LimitCapacity(*space, statistics);
      usable_size = std::min(usable_size, GetUsableSize(space->size + space->free_size));
    }
    if (committer_.is_index_read_only())
      usable_size = statistics.capacity_bytes = statistics.used_bytes;
    statistics.withheld_bytes =
        std::max(usable_size - GetBackgroundReserve(usable_size), statistics.capacity_bytes) -
        statistics.capacity_bytes;
    statistics.available_bytes = statistics.capacity_bytes - statistics.used_bytes;
    statistics.reserve_bytes = usable_size - std::min(usable_size, statistics.capacity_bytes);
    statistics.cleaned_bytes = cleaner_.moved_size();
    statistics.rewrite_remaining_bytes = optimizer_.GetRemainingSize();
    statistics.index_step_count = committer_.purge_step_count() + cleaner_.scanned_page_count();
    device_.ReportStatistics(statistics);
    reader_.ReportStatistics(statistics);
    return statistics;
  }

  void Append(AppendRequest request) override {
    if (!request.data.view.empty()) optimizer_.Interrupt();
    PendingAppend append = MakePendingAppend({std::move(request.record)}, std::move(request.data),
                                             std::move(request.on_commit));
    append.priority = request.priority;
    append.follows_queued_data = request.follows_queued_data;
    append.replaces_data = request.replaces_data;
    append.max_commit_delay = request.max_commit_delay;
    TrackAppend(append.ticket);
    if (Status status = ValidateAppend(append); !status.ok()) {
      return RejectAppend(std::move(append.ticket), std::move(status));
    }
    unadmitted_.push_back(std::move(append));
    AdmitAppends();
  }

  Task<Status> ApplyWithoutLogging(const Record& record) override {
    const Promise<Status> done(loop_);
    committer_.EnqueueUnlogged(record, done);
    return done.Wait();
  }

  bool HasFreeSpace(std::uint64_t size) const override {
    return unadmitted_.empty() && CanReserve(size + kMaxFragmentOverhead, IoPriority::kForeground);
  }

  void SetClientFraction(double fraction, double borrowed_fraction) override {
    client_fraction_ = fraction;
    borrowed_fraction_ = borrowed_fraction;
  }

  Task<> WaitForPendingAppends() override { return WaitForEpoch(epoch_++); }

  Task<Result<FileState>> GetFileState(FileId file) override {
    return RunQuery(lookups_, index_queries::GetFileState, file);
  }
  Task<Result<FileSummary>> GetFileSummary(FileId file) override {
    return RunQuery(lookups_, index_queries::GetFileSummary, file);
  }
  Task<Result<RangeSnapshot>> FindFragments(FileId file, ServerId home,
                                            std::vector<Extent> ranges) override {
    return RunQuery(lookups_, index_queries::FindFragments, file, home, std::move(ranges));
  }
  Task<Result<LimitedSnapshot>> FindFragmentsWithLimit(FileId file, ServerId home,
                                                       std::vector<Extent> ranges,
                                                       std::size_t max_extent_count) override {
    return RunQuery(lookups_, index_queries::FindFragmentsWithLimit, file, home, std::move(ranges),
                    max_extent_count);
  }
  Task<Result<RangeSnapshot>> FindFragmentsWithPruning(FileId file, ServerId home,
                                                       std::vector<Extent> ranges,
                                                       const FragmentPruner& prune) override {
    return RunQuery(lookups_, index_queries::FindFragmentsWithPruning, file, home,
                    std::move(ranges), prune);
  }
  Task<Result<std::optional<StoredFragment>>> GetFragment(FileId file, FragmentKey key) override {
    return RunQuery(lookups_, index_queries::GetFragment, file, key);
  }
  Task<Result<std::optional<StoredGroup>>> GetGroup(FileId file, GroupId group) override {
    return RunQuery(lookups_, index_queries::GetGroup, file, group);
  }
  Task<Result<std::vector<FileListing>>> ListFiles(FileId start, std::size_t limit,
                                                   LogPosition min_position) override {
    return RunQuery(listings_, index_queries::ListFiles, start, limit, min_position);
  }
  Task<Result<std::vector<StoredFragment>>> ListFragments(FileId file, FragmentKey start,
                                                          std::size_t limit) override {
    return RunQuery(listings_, index_queries::ListFragments, file, start, limit);
  }
  Task<Result<std::vector<StoredGroup>>> ListGroups(FileId file, GroupId start,
                                                    std::size_t limit) override {
    return RunQuery(listings_, index_queries::ListGroups, file, start, limit);
  }
  Task<Result<std::vector<StoredMember>>> ListMembers(FileId file, FragmentKey start,
                                                      GroupId start_group,
                                                      std::size_t limit) override {
    return RunQuery(listings_, index_queries::ListMembers, file, start, start_group, limit);
  }

  Task<Result<SharedBytes>> ReadData(DataAddress address, IoPriority priority) override {
    optimizer_.Interrupt();
    if (priority == IoPriority::kBackground) return reader_.ReadInBackground(address);
    return reader_.ReadThroughCache(address, /*is_sequential=*/priority == IoPriority::kSequential);
  }
  bool NeedsPrefetch() const override { return device_.scheduler().NeedsLargeReads(); }
  Task<> Prefetch(FileId file, ServerId home, Extent range, bool is_sequential) override {
    optimizer_.Interrupt();
    Task<Result<RangeSnapshot>> lookup = FindFragments(file, home, {GetPrefetchLookupRange(range)});
    Result<RangeSnapshot> found = co_await lookup;
    if (!found.ok()) co_return;
    Task<> load = reader_.Prefetch(PlanPrefetch(std::move(found->fragments), range, is_sequential));
    co_await load;
  }

 private:
  enum class State : std::uint8_t { kRecovered, kRunning, kClosed };

  // A block that was never written costs the file system no operation, and an array's controller
  // caches one that is read repeatedly.
  Function<std::uint64_t()> MakeProbeOffsetGenerator() const {
    return [this, usages = segments_.ListUsedSegments()]() -> std::uint64_t {
      const SegmentUsage& usage = usages[loop_.GenerateRandom() % usages.size()];
      const std::uint64_t block_count = usage.live_size / kBlockSize;
      if (block_count == 0) return 0;
      return geometry_.GetDiskOffset(usage.segment,
                                     loop_.GenerateRandom() % block_count * kBlockSize);
    };
  }

  void SaveRewrittenGeneration(std::uint64_t generation) {
    Append({.record = SetVariable{Variable::kRewrittenGeneration, generation}});
  }

  std::uint64_t GetUsableSize(std::uint64_t disk_size) const {
    return segments_.GetUsableSize(geometry_.CountSegments(disk_size));
  }

  std::uint64_t GetClientLimit(std::uint64_t usable_size, double added_fraction = 0) const {
    return (client_fraction_ + added_fraction) * (usable_size - GetBackgroundReserve(usable_size));
  }

  std::uint64_t GetClientCapacity(std::uint64_t usable_size) const {
    return std::max(GetClientLimit(usable_size), segments_.live_size());
  }

  // Reduces the capacity in `statistics` to what the file system can provide.
  void LimitCapacity(const DiskSpace& space, StoreStatistics& statistics) const {
    const std::uint64_t allocated_size = GetClientCapacity(GetUsableSize(space.size));
    const std::uint64_t max_size = GetClientCapacity(GetUsableSize(space.size + space.free_size));
    statistics.capacity_bytes = std::min(statistics.capacity_bytes, max_size);
    statistics.shared_space = {
        .file_system_id = space.file_system_id,
        .free_bytes = max_size - allocated_size,
        .counted_bytes = std::max(statistics.capacity_bytes, allocated_size) - allocated_size};
  }

  template <typename Query, typename... Arguments>
  static Task<std::invoke_result_t<Query, IndexSnapshot&, Arguments...>> RunQuery(
      QueryRunner& runner, Query query, Arguments... arguments) {
    return runner.Run([query, ... arguments = std::move(arguments)](IndexSnapshot& snapshot) {
      return query(snapshot, arguments...);
    });
  }

  Status ValidateStart(const StoreIdentity& identity, Incarnation incarnation) const {
    if (state_ != State::kRecovered) return MakeError(EINVAL, "the store was already started");
    const Superblock& superblock = superblock_.superblock();
    if (GetIdentity().value_or(identity) != identity) {
      return MakeError(EINVAL, "the disk belongs to server={} of cluster={:#x}",
                       superblock.identity.server_id, superblock.identity.cluster_id);
    }
    if (incarnation > kMaxIncarnation ||
        (superblock.incarnation != 0 && incarnation <= superblock.incarnation)) {
      return MakeError(EINVAL, "incarnation={} does not follow the disk's incarnation={}",
                       incarnation, superblock.incarnation);
    }
    return failure_;
  }

  Status ValidateAppend(const PendingAppend& append) const {
    SF_RETURN_IF_ERROR(failure_);
    if (state_ != State::kRunning) return MakeError(ESHUTDOWN, "the store is not running");
    if (!IsWellFormed(append.entry) || append.data.view.size() > options_.chunk_size) {
      return MakeError(EINVAL, "data size={} does not match the record or exceeds chunk_size={}",
                       append.data.view.size(), options_.chunk_size);
    }
    if (append.GetSize() > writer_.GetMaxRecordSize()) {
      return MakeError(EMSGSIZE, "record size={} exceeds the limit of {}", append.GetSize(),
                       writer_.GetMaxRecordSize());
    }
    return {};
  }

  std::uint64_t GetSizeLimit(IoPriority priority) const {
    const std::uint64_t size = segments_.GetUsableSize();
    if (priority == IoPriority::kBackground) return size;
    const std::optional<DiskSpace> space = devices_.disk->GetSpace();
    if (!space || client_fraction_ == 1) return GetClientLimit(size, borrowed_fraction_);
    return GetClientLimit(std::min(size, GetUsableSize(space->size + space->free_size)),
                          borrowed_fraction_);
  }

  bool CanReserve(std::uint64_t charge, IoPriority priority) const {
    return !committer_.is_index_read_only() &&
           segments_.live_size() + reserved_size_ + charge <= GetSizeLimit(priority);
  }

  // In order. Data that does not fit waits only for the purge of deleted files.
  void AdmitAppends() {
    for (; !unadmitted_.empty(); unadmitted_.pop_front()) {
      PendingAppend& append = unadmitted_.front();
      const std::uint64_t charge = GetCharge(append.entry.record);
      if (!failure_.ok()) {
        RejectAppend(std::move(append.ticket), failure_);
      } else if (charge == 0 || CanReserve(charge, append.priority) ||
                 (append.replaces_data && reserved_size_ == 0 &&
                  !committer_.is_index_read_only())) {
        reserved_size_ += append.ticket.charge = charge;
        writer_.Append(std::move(append));
      } else if (committer_.is_purging()) {
        return;
      } else if (committer_.is_index_read_only()) {
        RejectAppend(
            std::move(append.ticket),
            MakeError(ENOSPC, "the disk is full: its file system has no space for the index"));
      } else {
        RejectAppend(
            std::move(append.ticket),
            MakeError(ENOSPC, "the disk is full: used={} of capacity={} bytes",
                      segments_.live_size() + reserved_size_, GetSizeLimit(append.priority)));
      }
    }
  }

  void AppendMove(LogEntry entry, SharedBytes data, CommitHandler on_commit) {
    PendingAppend append =
        MakePendingAppend(std::move(entry), std::move(data), std::move(on_commit));
    TrackAppend(append.ticket);
    if (space_.is_stopped()) {
      return RejectAppend(std::move(append.ticket), MakeError(ESHUTDOWN, "the store has stopped"));
    }
    writer_.Append(std::move(append));
  }

  void TrackAppend(AppendTicket& ticket) { ++pending_counts_[ticket.epoch = epoch_]; }

  void RejectAppend(AppendTicket ticket, Status status) override {
    loop_.Defer(guard_.Bind([this, ticket = std::move(ticket), status]() mutable {
      FinishAppend(std::move(ticket), status);
    }));
  }

  void FinishAppend(AppendTicket ticket, Result<Commit> outcome) override {
    SF_CHECK(ticket.charge <= reserved_size_);  // I10
    SF_CHECK(!outcome.ok() ||
             outcome->position <= superblock_.superblock().flushed_position);  // I8
    reserved_size_ -= ticket.charge;
    if (--pending_counts_[ticket.epoch] == 0) {
      pending_counts_.erase(ticket.epoch);
      append_finished_.NotifyAll();
    }
    if (ticket.on_commit) ticket.on_commit(std::move(outcome));
  }

  Task<> WaitForEpoch(std::uint64_t epoch) {
    while (!pending_counts_.empty() && pending_counts_.begin()->first <= epoch) {
      co_await append_finished_.Wait();
    }
  }

  void RecordCommit(LogPosition position, Disk::Completion on_done) override {
    if (!options_.records_commits_in_superblock) return on_done({});
    commit_task_.Spawn(superblock_.RecordCommit(position), std::move(on_done));
  }

  void HandleFlushed(FlushedBatches flushed) override {
    const LogPosition position = flushed.batches.back().header.position();
    committer_.Enqueue(std::move(flushed));
    superblock_.RecordProgress(position);
  }

  void HandleSpaceDemand() override { space_.Update(); }

  void HandleIndexUpdate() override {
    AdmitAppends();
    space_.Update();
  }

  void HandleFailure(const Status& status) override {
    if (!failure_.ok()) return;
    reported_code_ = RequiresReopening(status) ? status.code() : EIO;
    failure_ = Status(EIO, "the store has failed: " + status.message());
    spdlog::error("{}", failure_.message());
    // First, so that the server stops before it passes the error to a client that could retry.
    ReportFailure();
    optimizer_.Stop();
    space_.Stop();
    for (AppendTicket& ticket : writer_.Stop()) RejectAppend(std::move(ticket), failure_);
    AdmitAppends();
  }

  Function<void(const Status&)> BindFailureHandler() {
    return [this](const Status& status) { HandleFailure(status); };
  }

  // The handler may destroy the store.
  void ReportFailure() {
    if (!on_failure_) return;
    const Status status(reported_code_, failure_.message());
    loop_.Defer(guard_.Bind([handler = std::move(on_failure_), status] { handler(status); }));
  }

  EventLoop& loop_;
  StoreDevices devices_;
  const StoreOptions options_;
  const LogGeometry geometry_;
  const bool has_lost_records_;
  const bool was_closed_cleanly_;
  const VerificationBacklog verification_backlog_;
  State state_ = State::kRecovered;
  Status failure_;
  int reported_code_ = EIO;
  Function<void(const Status&)> on_failure_;

  std::deque<PendingAppend> unadmitted_;
  std::uint64_t reserved_size_ = 0;
  double client_fraction_ = 1;
  double borrowed_fraction_ = 0;
  std::uint64_t epoch_ = 0;
  std::map<std::uint64_t, std::size_t> pending_counts_;
  Condition append_finished_;

  LogDevice device_;
  SegmentTable segments_;
  SuperblockWriter superblock_;
  QueryRunner lookups_;
  QueryRunner listings_;
  LogReader reader_;
  LogWriter writer_;
  IndexCommitter committer_;
  SegmentCleaner cleaner_;
  SpaceManager space_;
  LayoutOptimizer optimizer_;
  TaskScope commit_task_;
  LifetimeGuard guard_;
};

}  // namespace

Task<Result<std::unique_ptr<Store>>> OpenStore(EventLoop& loop, StoreDevices devices,
                                               StoreOptions options) {
  SF_CO_ASSIGN_OR_RETURN(const std::uint32_t segment_size, ChooseSegmentSize(options));
  SF_CO_ASSIGN_OR_RETURN(const RecoveredLog log,
                         co_await RecoverLog(loop, *devices.disk, *devices.index, *devices.executor,
                                             segment_size, options.records_commits_in_superblock));
  options.segment_size = log.superblock.segment_size;
  SF_CO_RETURN_IF_ERROR(ChooseSegmentSize(options));
  co_return std::make_unique<LogStore>(loop, std::move(devices), options, log);
}

}  // namespace stripeflow
