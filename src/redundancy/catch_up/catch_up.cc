#include "redundancy/catch_up/catch_up.h"

#include "protocol/lost_domains.h"
#include "protocol/shard_map.h"
#include "redundancy/catch_up/scan_service.h"
#include "redundancy/extents.h"
#include "redundancy/reconciler/fragment_window.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

// Longer than the delay before a refused record is appended again.
constexpr Duration kFullDiskLifetime = 2s;
constexpr std::size_t kConcurrentScanCount = 32;
constexpr std::size_t kConcurrentFileCount = 128;
constexpr std::size_t kConcurrentLookupCount = 16;
// With more files without a local record, the peers tell which files exclude this server.
constexpr std::size_t kMaxOwnLookupCount = 32;
// A wait for one file needs its layout. That costs a lookup for each server and file, so it starts
// only after kStallTime without a page. Pages of the last peers, which may be slow, do not count.
constexpr std::size_t kMaxSlowPeerCount = 2;
constexpr Duration kStallTime = 1s;
constexpr Duration kRangeRetryDelay = 100ms;
constexpr std::size_t kMaxRecordBoundaryCount = 1024;

Task<> ReplayFileEvents(RedundancyContext& context) {
  const auto apply_events = [&context] { return context.host.SyncFileEvents(); };
  co_await RetryUntilDone(context, "the replay of file events", apply_events);
}

// All truncates of a file together can exceed the size of a record.
std::vector<Record> SplitIntoRecords(FileId file, FileState state) {
  const std::vector<Truncate> truncates = std::exchange(state.truncates, {});
  std::vector<Record> records(1, UpdateFile{file, std::move(state)});
  std::size_t boundary_count = 0;
  for (const Truncate& truncate : truncates) {
    if (boundary_count >= kMaxRecordBoundaryCount) {
      records.emplace_back(UpdateFile{file});
      boundary_count = 0;
    }
    std::get<UpdateFile>(records.back()).update.truncates.push_back(truncate);
    boundary_count += truncate.boundaries.size() + 1;
  }
  return records;
}

// Returns the servers that should fail over if `self` cannot reach `peers`: those, if they are one
// domain and parity covers that beside a loss of `self`, and otherwise `self`. If other servers
// catch up too, it is unknown which side is cut off.
std::vector<ServerId> ChooseUnreachableSide(const ClusterView& view, ServerId self,
                                            std::vector<ServerId> peers) {
  std::vector<ServerId> lost_servers = peers;
  if (LacksDisk(*view.FindServer(self))) lost_servers.push_back(self);
  if (CountLostDomains(view, peers) > 1 ||
      CountLostDomains(view, lost_servers) > GetLossBudget(view)) {
    const auto is_repairing_elsewhere = [&](const ServerInfo& server) {
      return server.needs_repair && server.HasLiveDisk() && view.MayShareFile(self, server.id) &&
             !view.ShareFailureDomain(server.id, self);
    };
    if (std::ranges::any_of(view.servers, is_repairing_elsewhere)) return {};
    peers = {self};
  }
  std::erase_if(peers,
                [&](ServerId id) { return !CanFailOver(view, id) || !CanWriteWithout(view, id); });
  return peers;
}

// A stale disk that is not degraded has returned, or follows a restore of etcd, which may have lost
// a failover.
bool MayHaveHadActingOwner(const RedundancyContext& context) {
  return context.GetShardState().has_returned ||
         (context.settings.redundancy == Redundancy::kParity && context.HasStaleDisk() &&
          !context.peers.view().FindServer(context.server_id())->is_degraded);
}

}  // namespace

CatchUp::CatchUp(RedundancyContext& context, DamageMarker& marker)
    : context_(context),
      marker_(marker),
      has_returned_(MayHaveHadActingOwner(context)),
      progress_time_(context.loop.Now()),
      peer_scanned_(context.loop),
      all_scanned_(context.loop),
      check_permits_(context.loop, kConcurrentScanCount),
      scan_permits_(context.loop, kConcurrentScanCount) {
  const std::optional<PendingRepair>& order = context.options.repair_order;
  if (!order) return;
  // A disk that returns after its rebuild is scanned like a stale one, but nothing needs it.
  context.has_lost_records =
      context.HasStaleDisk() && context.peers.view().FindServer(context.server_id())->is_degraded;
  context.is_scanning_after_return = has_returned_;
  // The view has this registration, so it has the links of all files that the disk has records of.
  for (const ServerId peer : context.peers.ListLinkedIds(context.server_id()))
    unscanned_peers_.insert(peer);
  for (const ServerId peer : order->skipped_peers) unscanned_peers_.erase(peer);
  unscanned_peers_.erase(context.server_id());
  unscanned_peers_.insert(context.server_id());
  // A drain may have sealed files, which only a scan tells.
  if (!context.HasStaleDisk() && !has_returned_ &&
      std::ranges::none_of(context.peers.view().servers, &ServerInfo::is_draining)) {
    unchecked_peers_.emplace(unscanned_peers_.begin(), unscanned_peers_.end());
  }
  if (context.HasStaleDisk() && context.peers.view().restore_state != RestoreState::kNone)
    lost_events_.emplace(context, marker);
  tasks_.Spawn(Run());
}

bool CatchUp::HasOnlyMarksPending() const {
  return !IsCaughtUp() && unchecked_peers_ && unchecked_peers_->empty();
}

bool CatchUp::IsCaughtUp(CatchUpScope scope) const {
  return IsCaughtUp() || (scope == CatchUpScope::kWithoutMarks && HasOnlyMarksPending());
}

Task<Status> CatchUp::WaitUntilCaughtUp(FileId file, TimePoint deadline, CatchUpScope scope) {
  if (IsCaughtUp(scope)) co_return Status();
  co_return co_await WaitUntilScanned(file, deadline, scope);
}

Task<Status> CatchUp::WaitUntilRangesCaughtUp(FileId file, std::vector<Extent> ranges,
                                              TimePoint deadline, CatchUpScope scope) {
  while (has_returned_ && !IsCaughtUp() && context_.loop.Now() < deadline) {
    const Status status = co_await LoadRanges(file, ranges);
    if (status.code() != kRetryError) co_return status;
    // The scan may need fewer peers, or mark the file as damaged.
    const Status catch_up_status = co_await WaitUntilCaughtUp(
        file, std::min(deadline, context_.loop.Now() + kRangeRetryDelay));
    if (catch_up_status.code() != kRetryError) co_return catch_up_status;
    co_await all_scanned_.WaitUntil(context_.loop.Now() + kRangeRetryDelay);
  }
  co_return co_await WaitUntilCaughtUp(file, deadline, scope);
}

// No pass changes the file before it has caught up, so what the directory has cached stays
// complete.
Task<Status> CatchUp::LoadRanges(FileId file, std::vector<Extent> ranges) {
  const ClusterView& view = context_.peers.view();
  if (!directory_)
    directory_.emplace(context_.peers.network(), context_.meta, context_.options, view);
  if (std::exchange(directory_revision_, view.revision) != view.revision)
    directory_->UpdateView(view);
  SF_CO_ASSIGN_OR_RETURN(RangeSnapshot snapshot,
                         co_await directory_->FindFragments(file, std::move(ranges)));
  if (IsCaughtUp()) co_return Status();
  // Only the scans tell a deleted file from one that a server has dropped.
  const int deletion_code = lost_events_ ? kRetryError : ESTALE;
  if (snapshot.state.is_deleted) co_return MakeError(deletion_code, "file={} is deleted", file);
  ScannedFile scanned{file, std::move(snapshot.state)};
  for (StoredFragment& stored : snapshot.fragments)
    scanned.members.push_back(std::move(stored.entry));
  const Status status = co_await ApplyFile(scanned, /*is_scan=*/false);
  co_return status.code() == ESTALE ? Status(deletion_code, status.message()) : status;
}

Task<Status> CatchUp::WaitUntilScanned(FileId file, TimePoint deadline, CatchUpScope scope) {
  SF_CO_RETURN_IF_ERROR(co_await WaitWhileScansAdvance(deadline, scope));
  if (IsCaughtUp(scope)) co_return Status();
  const Result<LayoutPtr> layout = co_await context_.layouts.GetLayout(file);
  if (layout.status().code() == ESTALE) co_return layout.status();
  if (!layout.ok()) co_return Status(kRetryError, layout.status().message());
  while (const std::optional<ServerId> peer = FindUnscannedPeer(**layout)) {
    if (IsCaughtUp(scope)) break;
    const bool is_notified = co_await peer_scanned_.WaitUntil(deadline);
    if (!is_notified) co_return MakeWaitError(*peer);
  }
  co_return Status();
}

Task<Status> CatchUp::WaitWhileScansAdvance(TimePoint deadline, CatchUpScope scope) {
  while (!IsCaughtUp(scope) && context_.loop.Now() < progress_time_ + kStallTime) {
    if (context_.loop.Now() >= deadline) co_return MakeWaitError(*unscanned_peers_.begin());
    co_await all_scanned_.WaitUntil(std::min(deadline, progress_time_ + kStallTime));
  }
  co_return Status();
}

Status CatchUp::MakeWaitError(ServerId peer) const {
  return MakeError(kRetryError, "server={} is catching up and waits for server={}",
                   context_.server_id(), peer);
}

Task<> CatchUp::WaitUntilAllCaughtUp() {
  while (!IsCaughtUp()) co_await all_scanned_.Wait();
}

std::vector<AffectedFile> CatchUp::TakeRecentFiles() {
  std::vector<AffectedFile> files;
  for (auto& [id, file] : recent_files_) {
    if (!excluded_files_.contains(id)) files.push_back(std::move(file));
  }
  recent_files_.clear();
  excluded_files_.clear();
  applied_states_.clear();
  return files;
}

std::optional<ServerId> CatchUp::FindUnscannedPeer(const Layout& layout) const {
  std::optional<ServerId> found;
  if (unscanned_peers_.contains(context_.server_id())) found = context_.server_id();
  for (const ServerId server : layout.servers) {
    if (server != context_.server_id() && unscanned_peers_.contains(server)) return server;
  }
  return found;
}

Task<> CatchUp::Run() {
  co_await SleepFor(context_.loop, 0s);  // The host may still be under construction.
  if (context_.GetRecordLoss()) {
    for (const ServerId peer : context_.peers.ListLinkedIds(context_.server_id())) {
      // After a failure, the marker asks again when it needs the answer.
      tasks_.Spawn(marker_.GetForeignVersionLimit(peer), [](const Result<Version>& /*limit*/) {});
    }
  }
  // Events come first: one that leaves the log before this call has reached every peer.
  co_await ReplayFileEvents(context_);
  if (lost_events_) {
    const auto find_files = [this] { return lost_events_->FindOwnDroppedFiles(); };
    co_await RetryUntilDone(context_, "the search for dropped files", find_files);
  }

  co_await FinishScan(context_.server_id());
  // Starting after this server's id spreads the scans of a cluster that restarts all at once.
  std::vector<ServerId> peers(unscanned_peers_.begin(), unscanned_peers_.end());
  std::rotate(peers.begin(), std::ranges::upper_bound(peers, context_.server_id()), peers.end());
  for (const ServerId peer : peers) tasks_.Spawn(ScanPeer(peer));
  co_await ReportUnreachablePeers();
}

Task<> CatchUp::ReportUnreachablePeers() {
  while (!IsCaughtUp()) {
    co_await all_scanned_.WaitUntil(context_.loop.Now() + kHeartbeatInterval);
    if (!context_.peers.view().has_failover || context_.loop.Now() < progress_time_ + kStallTime)
      continue;
    const std::vector<ServerId> peers(unscanned_peers_.begin(), unscanned_peers_.end());
    std::vector<ServerId> unreachable_peers;
    const auto check_peer = [&](std::size_t index) -> Task<> {
      const bool is_unreachable = co_await context_.peers.CheckUnreachable(peers[index]);
      if (is_unreachable) unreachable_peers.push_back(peers[index]);
    };
    co_await ForEachConcurrently(peers.size(), peers.size(), check_peer);
    std::erase_if(unreachable_peers,
                  [&](ServerId peer) { return !unscanned_peers_.contains(peer); });
    const std::vector<ServerId> servers =
        ChooseUnreachableSide(context_.peers.view(), context_.server_id(), unreachable_peers);
    for (const ServerId server : servers) {
      const ServerInfo* info = context_.peers.view().FindServer(server);
      if (info == nullptr) continue;
      const ReportUnreachableRequest request{server, info->incarnation};
      // After a failure, the next round reports again.
      std::ignore = co_await context_.meta.Call(request, context_.loop.Now() + kMetaCallTimeout);
    }
  }
}

Task<> CatchUp::ScanPeer(ServerId peer) {
  co_await YieldToLoop(context_.loop);  // The caller may be the scan of another peer.
  std::optional<ScanCursor> cursor = ScanCursor();
  // All servers may be queued at one slow peer. With a fixed timeout, every page could be late.
  Duration timeout = kIndexCallTimeout;
  const auto scan_pages = [&]() -> Task<Status> {
    Status status = co_await CheckFragments(peer, timeout);
    if (status.ok()) status = co_await ScanPages(peer, cursor, timeout);
    if (status.code() == ETIMEDOUT) timeout = std::min(2 * timeout, kDataCallTimeout);
    co_return status;
  };
  co_await RetryUntilDone(context_, fmt::format("the scan of server={}", peer), scan_pages);
  // The peer drops the marks that precede a truncate, and sends truncates only to a stale disk.
  // Until a truncate that committed during the scan is applied here, the size may be too small.
  if (!recent_files_.empty()) co_await ReplayFileEvents(context_);
  co_await FinishScan(peer);
}

Task<> CatchUp::FinishScan(ServerId peer) {
  scanned_peers_.insert(peer);
  const auto mark_files = [this] {
    LossMap losses = lossy_peers_;
    std::erase_if(losses,
                  [this](const auto& entry) { return !scanned_peers_.contains(entry.first); });
    return marker_.MarkSharedFiles(std::move(losses));
  };
  co_await RetryUntilDone(context_, "the marking of damaged files", mark_files);
  if (lost_events_) {
    const auto resolve_files = [this] {
      return lost_events_->ResolveDroppedFiles(scanned_peers_, lossy_peers_);
    };
    co_await RetryUntilDone(context_, "the check of dropped files", resolve_files);
    RescanPeers(lost_events_->TakePeersToRescan());
  }
  unscanned_peers_.erase(unscanned_peers_.find(peer));
  FinishCheck(peer);
  peer_scanned_.NotifyAll();
  if (!IsCaughtUp()) co_return;
  context_.is_scanning_after_return = false;
  if (directory_) directory_->DropCache();
  all_scanned_.NotifyAll();
}

Task<Status> CatchUp::CheckFragments(ServerId peer, Duration timeout) {
  if (!unchecked_peers_ || !unchecked_peers_->contains(peer)) co_return Status();
  const Semaphore::Permit permit = co_await check_permits_.Acquire();
  if (!context_.peers.Contains(peer)) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(const bool needs_scan, CheckScanNeeded(peer));
  if (!needs_scan) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(const ScanReply reply, co_await FetchScanSummary(context_, peer, timeout));
  if (reply.may_have_members || reply.loss) {
    unchecked_peers_.reset();
  }
  FinishCheck(peer);
  co_return Status();
}

void CatchUp::FinishCheck(ServerId peer) {
  if (!unchecked_peers_ || unchecked_peers_->erase(peer) == 0 || !HasOnlyMarksPending()) return;
  peer_scanned_.NotifyAll();
  all_scanned_.NotifyAll();
}

Task<Status> CatchUp::ScanPages(ServerId peer, std::optional<ScanCursor>& cursor,
                                Duration timeout) {
  const PendingRepair& order = *context_.options.repair_order;
  const Semaphore::Permit permit = co_await scan_permits_.Acquire();
  // A server is removed from the cluster only when no file has it in its server set.
  while (cursor && context_.peers.Contains(peer)) {
    if (HasAbsentDisk(peer)) {
      SF_CO_RETURN_IF_ERROR(co_await RemoveRepairedPeers(peer, timeout));
      if (!context_.peers.Contains(peer)) break;
    }
    SF_CO_ASSIGN_OR_RETURN(const bool needs_scan, CheckScanNeeded(peer));
    if (!needs_scan) {
      const ServerInfo info = *context_.peers.view().FindServer(peer);
      if (!info.shard.is_rebuilt || !info.deferred_loss) break;
      co_return co_await AddLossyPeer(peer, *info.deferred_loss, timeout);
    }
    // The check has skipped the peer, which has come back since.
    if (unchecked_peers_ && unchecked_peers_->contains(peer)) unchecked_peers_.reset();
    // A stale disk may be a copy from the middle of an earlier repair, so its position says
    // nothing.
    const bool is_stale = context_.HasStaleDisk();
    const bool checks_all_layouts = context_.peers.GetServerCount() > kMaxOwnLookupServerCount ||
                                    looked_up_files_.size() == kMaxOwnLookupCount;
    const ScanRequest request{{context_.server_id(), context_.options.incarnation},
                              is_stale ? 0 : order.position,
                              is_stale,
                              *cursor,
                              checks_all_layouts,
                              has_returned_};
    SF_CO_ASSIGN_OR_RETURN(const ScanReply reply,
                           co_await context_.peers.Call(peer, request, timeout));
    if (reply.loss) SF_CO_RETURN_IF_ERROR(co_await AddLossyPeer(peer, *reply.loss, timeout));
    const auto apply_file = [&](std::size_t index) -> Task<Status> {
      const Status status = co_await ApplyFile(reply.files[index], /*is_scan=*/true);
      co_return status.code() == ESTALE ? Status() : status;
    };
    SF_CO_RETURN_IF_ERROR(
        co_await TryForEach(reply.files.size(), kConcurrentFileCount, apply_file));
    if (lost_events_)
      SF_CO_RETURN_IF_ERROR(co_await lost_events_->ComparePage(peer, *cursor, reply));
    cursor = reply.next;
    if (unscanned_peers_.size() > kMaxSlowPeerCount) progress_time_ = context_.loop.Now();
  }
  co_return Status();
}

// An absent disk uses up the fault budget, so a disk at its published position need not wait for
// it.
Result<bool> CatchUp::CheckScanNeeded(ServerId peer) {
  const ClusterView& view = context_.peers.view();
  const ServerInfo& info = *view.FindServer(peer);
  if (info.is_awaited && context_.HasStaleDisk()) return true;
  // After a restore, the server that starts later exchanges the file events in both directions.
  if (context_.settings.redundancy == Redundancy::kNone && !context_.has_lost_records)
    return info.expired_revision == 0;
  if (!info.IsActing() && !HasAbsentDisk(peer)) {
    const bool is_complete =
        !context_.HasStaleDisk() && !context_.has_lost_records && !has_returned_;
    if (!is_complete || info.expired_revision == 0) return true;
    absent_peers_.insert(peer);
    return false;
  }
  if (!HasAbsentDisk(peer)) return false;
  // A fragment is described in one more domain than parity covers, none of them twice.
  const bool has_loss = context_.GetRecordLoss().has_value();
  const bool is_in_own_domain =
      CountLostDomainsInAnyFile(view, std::array{peer, context_.server_id()}) == 1;
  if (has_returned_ || (has_loss && !is_in_own_domain)) {
    std::vector<ServerId> servers = ListLossyServers(peer);
    std::ranges::copy_if(absent_peers_, std::back_inserter(servers),
                         std::bind_front(&CatchUp::HasAbsentDisk, this));
    if (!IsLossCoveredInAllFiles(view, servers)) {
      return MakeError(kRetryError,
                       "the disk of server={} is absent, and servers=[{}] lack records", peer,
                       fmt::join(servers, ","));
    }
    servers.insert(servers.end(), absent_peers_.begin(), absent_peers_.end());
    if (!IsLossCoveredInAllFiles(view, servers)) RescanAbsentPeers();
  }
  absent_peers_.insert(peer);
  return false;
}

std::vector<ServerId> CatchUp::ListLossyServers(ServerId peer) const {
  std::vector<ServerId> servers = {peer};
  if (context_.GetRecordLoss()) servers.push_back(context_.server_id());
  for (const auto& [lossy_peer, loss] : lossy_peers_) servers.push_back(lossy_peer);
  return servers;
}

bool CatchUp::HasAbsentDisk(ServerId peer) const {
  const ClusterView& view = context_.peers.view();
  const ServerInfo* info = view.FindServer(peer);
  if (info == nullptr) return false;
  if (info->IsActing() || view.has_failover || !has_returned_) return info->HasAbsentDisk();
  return info->expired_revision != 0 && !info->is_awaited;
}

void CatchUp::RescanPeers(const std::set<ServerId>& peers) {
  for (const ServerId peer : peers) {
    unscanned_peers_.insert(peer);
    tasks_.Spawn(ScanPeer(peer));
  }
}

// Losses exceed the parity only if their repairs overlap. A repair ends after a pass over each
// of the peer's files, and a pass waits until this server has caught up on the file. A repaired
// peer therefore shares no file with this server that still depends on a scan.
Task<Status> CatchUp::RemoveRepairedPeers(ServerId peer, Duration timeout) {
  if (!NeedsAllDescriptors()) co_return Status();
  const LossMap earlier_losses = lossy_peers_;
  for (const auto& [earlier_peer, loss] : earlier_losses) {
    const ClusterView& view = context_.peers.view();
    if (CountLostDomainsInAnyFile(view, std::array{earlier_peer, peer}) == 1) continue;
    std::vector<ServerId> servers = ListLossyServers(peer);
    servers.insert(servers.end(), absent_peers_.begin(), absent_peers_.end());
    if (IsLossCoveredInAllFiles(view, servers)) break;
    SF_CO_ASSIGN_OR_RETURN(const bool is_lossy, co_await QueryLostRecords(earlier_peer, timeout));
    if (!is_lossy) lossy_peers_.erase(earlier_peer);
  }
  co_return Status();
}

Task<Result<bool>> CatchUp::RecheckLossyPeers(ServerId peer, Duration timeout) {
  if (!has_returned_ || lossy_peers_.contains(peer)) co_return true;
  SF_CO_RETURN_IF_ERROR(co_await RemoveRepairedPeers(peer, timeout));
  if (lossy_peers_.empty()) co_return true;
  // The reply of `peer` may be older than the other losses.
  co_return co_await QueryLostRecords(peer, timeout);
}

Task<Result<bool>> CatchUp::QueryLostRecords(ServerId peer, Duration timeout) {
  if (!context_.peers.Contains(peer)) co_return false;
  const ServerInfo& info = *context_.peers.view().FindServer(peer);
  if (info.HasAbsentDisk()) {
    co_return MakeError(kRetryError, "the disk of server={} is absent", peer);
  }
  if (info.IsActing()) co_return info.deferred_loss.has_value();
  SF_CO_ASSIGN_OR_RETURN(const ScanReply reply, co_await FetchScanSummary(context_, peer, timeout));
  co_return reply.loss.has_value();
}

Task<Status> CatchUp::AddLossyPeer(ServerId peer, const RecordLoss& loss, Duration timeout) {
  SF_CO_ASSIGN_OR_RETURN(const bool is_lossy, co_await RecheckLossyPeers(peer, timeout));
  if (is_lossy && lossy_peers_.insert_or_assign(peer, loss).second && NeedsAllDescriptors()) {
    RescanAbsentPeers();
  }
  co_return Status();
}

Status CatchUp::AddRecentFile(const ScannedFile& scanned) {
  if (scanned.is_excluded || scanned.state.is_deleted) excluded_files_.insert(scanned.file);
  AffectedFile& file =
      recent_files_.try_emplace(scanned.file, AffectedFile{scanned.file}).first->second;
  file.coordinator = std::min(file.coordinator, scanned.coordinator);
  if (scanned.recent_ranges == file.ranges && scanned.members.empty()) return {};
  for (const Extent& range : scanned.recent_ranges) {
    SF_RETURN_IF_ERROR(ValidateOffsets(range));
    file.ranges.push_back(range);
  }
  // The disk was rolled back, and a member that is not repaired leaves its group incomplete.
  if (!scanned.members.empty()) file.ranges.push_back(kAllOffsets);
  file.ranges = CoverExtents(std::move(file.ranges), kMaxRecentRangeCount);
  return {};
}

bool CatchUp::IsStateApplied(const ScannedFile& scanned) const {
  const auto applied = applied_states_.find(scanned.file);
  return applied != applied_states_.end() && applied->second == scanned.state;
}

Task<Status> CatchUp::ApplyFile(const ScannedFile& scanned, bool is_scan) {
  const FileId file = scanned.file;
  if (is_scan && !context_.HasStaleDisk()) SF_CO_RETURN_IF_ERROR(AddRecentFile(scanned));
  const bool is_new_state = scanned.state != FileState() && !IsStateApplied(scanned);
  if (!is_new_state && scanned.members.empty()) co_return Status();
  std::vector<Record> records;
  if (is_new_state) {
    SF_CO_ASSIGN_OR_RETURN(FileState state, co_await context_.store.GetFileState(file));
    if (state.Merge(scanned.state)) {
      SF_CO_ASSIGN_OR_RETURN(const bool belongs, co_await BelongsToServerSet(scanned));
      if (belongs) records = SplitIntoRecords(file, scanned.state);
    }
  }
  std::vector<FragmentKey> absent_keys;
  bool has_new_copy = false;
  const auto check_member = [&](std::size_t index) -> Task<Status> {
    const FragmentEntry& entry = scanned.members[index];
    SF_CO_RETURN_IF_ERROR(ValidateFragment(entry.fragment, context_.settings.chunk_size));
    SF_CO_ASSIGN_OR_RETURN(const auto stored,
                           co_await context_.store.GetFragment(file, entry.fragment.GetKey()));
    const bool is_located = stored && has_returned_ && entry.state == FragmentState::kRemote &&
                            stored->entry.state != FragmentState::kStored &&
                            stored->entry.delegate != entry.delegate;
    if (!stored || is_located) records.emplace_back(PutFragment{file, entry});
    has_new_copy |= !stored && entry.state == FragmentState::kRemote;
    const bool is_missing = (stored ? stored->entry : entry).state == FragmentState::kMissing;
    if (is_scan && is_missing) context_.statistics.remaining_bytes += entry.fragment.GetSize();
    if (!has_returned_ && (!stored || is_missing)) absent_keys.push_back(entry.fragment.GetKey());
    co_return Status();
  };
  SF_CO_RETURN_IF_ERROR(
      co_await TryForEach(scanned.members.size(), kConcurrentLookupCount, check_member));
  const bool has_records = !records.empty();
  const Status status = co_await AppendRecords(context_, std::move(records));
  // A failed write's copy may have reached its delegate after a read had loaded the range.
  if (has_new_copy) context_.host.AnnounceChange(file);
  if (status.ok() && has_records) full_disk_expiry_ = TimePoint::min();
  if (status.code() == ENOSPC) {
    full_disk_expiry_ = context_.loop.Now() + kFullDiskLifetime;
    co_return Status(kRetryError, status.message());
  }
  SF_CO_RETURN_IF_ERROR(status);
  if (is_scan && is_new_state && !context_.HasStaleDisk()) applied_states_[file] = scanned.state;
  // A dead fragment proves no loss: it may have been freed before a late group listed it.
  for (auto key = absent_keys.begin(); key != absent_keys.end() && !context_.has_lost_records;
       ++key) {
    SF_CO_ASSIGN_OR_RETURN(const bool is_live, co_await IsFragmentLive(context_.store, file, *key));
    // The absent peers were skipped on the assumption that this disk lacks nothing.
    if (is_live && !std::exchange(context_.has_lost_records, true)) RescanAbsentPeers();
  }
  co_return Status();
}

Task<Result<bool>> CatchUp::BelongsToServerSet(const ScannedFile& scanned) {
  // A deleted file has no layout any more, and its tombstone does no harm elsewhere.
  if (scanned.state.is_deleted || !scanned.members.empty() || scanned.coordinator != kNoServer) {
    co_return true;
  }
  SF_CO_ASSIGN_OR_RETURN(const auto local, co_await context_.store.ListFiles(scanned.file, 1));
  if (!local.empty() && local.front().file == scanned.file) co_return true;
  if (looked_up_files_.size() < kMaxOwnLookupCount) looked_up_files_.insert(scanned.file);
  const Result<LayoutPtr> layout = co_await context_.layouts.GetLayout(scanned.file);
  // If it was deleted after the peer listed it, the size is wrong here until the event is applied.
  if (layout.status().code() == ESTALE) {
    SF_CO_RETURN_IF_ERROR(co_await context_.host.SyncFileEvents());
  }
  SF_CO_RETURN_IF_ERROR(layout);
  co_return IsInServerSet(**layout, context_.server_id());
}

}  // namespace stripeflow
