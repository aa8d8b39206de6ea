#include "redundancy/catch_up/catch_up.h"

#include "redundancy/catch_up/scan_service.h"
#include "redundancy/catch_up/unreachable_peers.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentScanCount = 32;
constexpr std::size_t kConcurrentFileCount = 128;
// A wait for one file needs its layout. That costs a lookup for each server and file, so it starts
// only after kStallTime without a page. Pages of the last peers, which may be slow, do not count.
constexpr std::size_t kMaxSlowPeerCount = 2;
constexpr Duration kStallTime = 1s;
constexpr Duration kRangeRetryDelay = 100ms;

Task<> ReplayFileEvents(RedundancyContext& context) {
  const auto apply_events = [&context] { return context.host.SyncFileEvents(); };
  co_await RetryUntilDone(context, "the replay of file events", apply_events);
}

// A stale disk that is not degraded has returned, or follows a restore of etcd, which may have lost
// a failover.
bool MayHaveHadActingOwner(const RedundancyContext& context) {
  return context.GetShardState().has_returned ||
         (context.settings.redundancy == Redundancy::kParity && context.HasStaleDisk() &&
          !context.peers.view().FindServer(context.server_id())->is_degraded);
}

}  // namespace

CatchUp::CatchUp(RedundancyContext& context, DamageMarker& marker, LateScan& late_scan)
    : context_(context),
      marker_(marker),
      late_scan_(late_scan),
      has_returned_(MayHaveHadActingOwner(context)),
      losses_(context, has_returned_, std::bind_front(&CatchUp::RescanPeers, this)),
      applier_(context, has_returned_, [this] { losses_.RescanAbsentPeers(); }),
      progress_time_(context.loop.Now()),
      peer_scanned_(context.loop),
      all_scanned_(context.loop),
      check_permits_(context.loop, kConcurrentScanCount),
      scan_permits_(context.loop, kConcurrentScanCount) {
  const std::optional<PendingRepair>& order = context.options.repair_order;
  if (!order) return;
  // A disk that returns after its rebuild is scanned like a stale one, but nothing needs it.
  if (context.HasStaleDisk() && context.peers.view().FindServer(context.server_id())->is_degraded)
    context.repair.NoteLostRecords();
  if (has_returned_) context.repair.NoteReturn();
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
  const Status status = co_await applier_.ApplyFile(scanned, /*is_scan=*/false);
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

std::optional<ServerId> CatchUp::FindUnscannedPeer(const Layout& layout) const {
  std::optional<ServerId> found;
  if (unscanned_peers_.contains(context_.server_id())) found = context_.server_id();
  for (const ServerId server : layout.servers) {
    if (server != context_.server_id() && unscanned_peers_.contains(server)) return server;
  }
  return found;
}

// A server is removed from the cluster only when no file has it in its server set.
bool CatchUp::MayShareFile(ServerId peer) const {
  return context_.peers.Contains(peer) &&
         context_.peers.view().MayShareFile(context_.server_id(), peer);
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
  co_await ReportStalls();
}

Task<> CatchUp::ReportStalls() {
  while (!IsCaughtUp()) {
    co_await all_scanned_.WaitUntil(context_.loop.Now() + kHeartbeatInterval);
    if (!context_.peers.view().has_failover || context_.loop.Now() < progress_time_ + kStallTime)
      continue;
    co_await ReportUnreachablePeers(context_, unscanned_peers_);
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
  if (applier_.HasRecentFiles()) co_await ReplayFileEvents(context_);
  co_await FinishScan(peer);
}

Task<> CatchUp::FinishScan(ServerId peer) {
  scanned_peers_.insert(peer);
  const auto mark_files = [this] {
    LossMap losses = losses_.lossy_peers();
    std::erase_if(losses,
                  [this](const auto& entry) { return !scanned_peers_.contains(entry.first); });
    return marker_.MarkSharedFiles(std::move(losses));
  };
  co_await RetryUntilDone(context_, "the marking of damaged files", mark_files);
  if (lost_events_) {
    const auto resolve_files = [this] {
      return lost_events_->ResolveDroppedFiles(scanned_peers_, losses_.lossy_peers());
    };
    co_await RetryUntilDone(context_, "the check of dropped files", resolve_files);
    RescanPeers(lost_events_->TakePeersToRescan());
  }
  unscanned_peers_.erase(unscanned_peers_.find(peer));
  FinishCheck(peer);
  peer_scanned_.NotifyAll();
  if (!IsCaughtUp()) co_return;
  context_.repair.FinishScan();
  if (directory_) directory_->DropCache();
  all_scanned_.NotifyAll();
}

Task<Status> CatchUp::CheckFragments(ServerId peer, Duration timeout) {
  if (!unchecked_peers_ || !unchecked_peers_->contains(peer)) co_return Status();
  const Semaphore::Permit permit = co_await check_permits_.Acquire();
  if (!MayShareFile(peer)) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(const bool needs_scan, co_await losses_.CheckScanNeeded(peer));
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
  while (cursor) {
    // The files that both had are deleted, and need their tombstones before any read.
    if (!MayShareFile(peer)) co_return co_await context_.host.SyncFileEvents();
    if (losses_.HasAbsentDisk(peer)) {
      SF_CO_RETURN_IF_ERROR(co_await losses_.RemoveRepairedPeers(peer, timeout));
      if (!MayShareFile(peer)) continue;
    }
    SF_CO_ASSIGN_OR_RETURN(const bool needs_scan, co_await losses_.CheckScanNeeded(peer));
    if (!needs_scan) {
      const ServerInfo info = *context_.peers.view().FindServer(peer);
      // The peers of a stale or returning disk also list fragments that it frees in its repair.
      if (!context_.HasStaleDisk() && !has_returned_ && !info.shard.is_rebuilt &&
          context_.settings.redundancy == Redundancy::kParity) {
        late_scan_.AddPeer(peer);
      }
      if (!info.shard.is_rebuilt || !info.deferred_loss) break;
      co_return co_await losses_.AddLossyPeer(peer, *info.deferred_loss, timeout);
    }
    // The check has skipped the peer, which has come back since.
    if (unchecked_peers_ && unchecked_peers_->contains(peer)) unchecked_peers_.reset();
    // A stale disk may be a copy from the middle of an earlier repair, so its position says
    // nothing.
    const bool is_stale = context_.HasStaleDisk();
    const bool checks_all_layouts = context_.peers.GetServerCount() > kMaxOwnLookupServerCount ||
                                    applier_.HasReachedLookupLimit();
    const ScanRequest request{{context_.server_id(), context_.options.incarnation},
                              is_stale ? 0 : order.position,
                              is_stale,
                              *cursor,
                              checks_all_layouts,
                              has_returned_};
    SF_CO_ASSIGN_OR_RETURN(const ScanReply reply,
                           co_await context_.peers.Call(peer, request, timeout));
    if (reply.loss)
      SF_CO_RETURN_IF_ERROR(co_await losses_.AddLossyPeer(peer, *reply.loss, timeout));
    const auto apply_file = [&](std::size_t index) -> Task<Status> {
      const Status status = co_await applier_.ApplyFile(reply.files[index], /*is_scan=*/true);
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

void CatchUp::RescanPeers(const std::set<ServerId>& peers) {
  for (const ServerId peer : peers) {
    unscanned_peers_.insert(peer);
    tasks_.Spawn(ScanPeer(peer));
  }
}

}  // namespace stripeflow
