#include "redundancy/redundancy_manager.h"

#include "protocol/placement.h"
#include "redundancy/catch_up/protection_check.h"
#include "redundancy/catch_up/scan_service.h"
#include "redundancy/catch_up/stable_position.h"
#include "redundancy/failover/fragment_relocation.h"
#include "redundancy/failover/shard_rebuild.h"
#include "redundancy/failover/shard_service.h"
#include "redundancy/peers/relay_service.h"
#include "redundancy/reclamation/truncate_purge.h"
#include "redundancy/reconciler/coordinator.h"
#include "redundancy/reconciler/pass_service.h"
#include "redundancy/reconciler/pass_worker.h"
#include "redundancy/repair/damage_lister.h"
#include "redundancy/repair/disk_repair.h"
#include "redundancy/repair/fetch_service.h"
#include "redundancy/repair/regrouper.h"
#include "redundancy/scrub/replaced_segment_repair.h"
#include "redundancy/scrub/scrubber.h"
#include "redundancy/space/free_space_reporter.h"
#include "redundancy/space/full_disk_check.h"
#include "redundancy/space/reserve_keeper.h"
#include "redundancy/space/space_reporter.h"
#include "redundancy/unconfirmed_writes/failed_write_protector.h"
#include "redundancy/unconfirmed_writes/mark_replicator.h"
#include "redundancy/unconfirmed_writes/mirror_service.h"
#include "redundancy/unconfirmed_writes/read_protector.h"

namespace stripeflow {

// Each member uses only earlier ones.
struct RedundancyManager::Components {
  RedundancyContext context;
  DamageMarker marker{context};
  LocationRevoker revoker{context, marker};
  LateScan late_scan{context, [this](FileId file) {
                       pass_service.EndPasses(file, kAllOffsets);
                       tracker.RequestReconciliation(file, context.loop.Now());
                     }};
  CatchUp catch_up{context, marker, late_scan};
  UnconfirmedFragments unconfirmed{context};
  WriterFence writer_fence{context};
  FragmentRevoker fragment_revoker{context, unconfirmed, writer_fence};
  FragmentRecovery recovery{
      context, revoker, unconfirmed, fragment_revoker,
      [this](FileId file, const FragmentKey& key) { tracker.NoteFragment(file, key); }};
  FetchService fetch_service{context, recovery};
  RelayService relay_service{context};
  ScanService scan_service{context};
  MarkReplicator mark_replicator{context};
  FailedWriteProtector failed_writes{context, unconfirmed};
  StablePosition stable_position{
      context, [this] { return mark_replicator.has_backlog() || failed_writes.HasBacklog(); }};
  PassService pass_service{
      context,
      catch_up,
      late_scan,
      recovery,
      unconfirmed,
      writer_fence,
      [this](FileId file, Extent offsets) { tracker.queue().NoteFreed(file, offsets); },
      [this](FileId file, const FragmentKey& key) {
        tracker.AddExamination({file, key}, context.loop.Now());
      }};
  PurgeService purge_service{context, pass_service, [this](FileId file, const ParityGroup& group) {
                               return tracker.IsRecentlyResent(file, group);
                             }};
  PassWorker pass_worker{
      context, [this](FileId file) { tracker.RequestReconciliation(file, context.loop.Now()); }};
  DigestService digests{context, catch_up};
  ProtectionCheck protection_check{context};
  Coordinator coordinator{context, digests};
  DelegatedCopies copies{context, catch_up};
  ChangeTracker tracker{context, catch_up, recovery, copies, pass_service.regrouped_fragments()};
  MirrorService mirror_service{context, pass_service, tracker};
  ReadProtector read_protector{context, unconfirmed, pass_service.regrouped_fragments(),
                               fragment_revoker};
  FullDiskCheck full_disk_check{context, tracker};
  Scrubber scrubber{context, catch_up, recovery, tracker};
  DamageLister damage_lister{context, catch_up, recovery};
  DiskRepair disk_repair{context, catch_up, recovery, scrubber};
  ReserveKeeper reserve{context};
  ShardService shard_service{context, reserve, [this](FileId file, const FragmentKey& key) {
                               context.recent_ranges.Note(file, key);
                               tracker.NoteFragment(file, key);
                             }};
  RelocationService relocation_service{context};
  ShardRebuild shard_rebuild{context};
  Regrouper regrouper{context};
  PeerSpace peer_space{context, reserve};
  SpaceReporter space_reporter{context, peer_space};
  FreeSpaceReporter free_space_reporter{context};
  ReplacedSegmentRepair segment_repair{context, scrubber};
};

RedundancyManager::RedundancyManager(EventLoop& loop, Network& network, Service& service,
                                     Store& store, MetaClient& meta, RedundancyHost& host,
                                     RedundancyOptions options, const ClusterView& view)
    // NOLINTNEXTLINE(modernize-make-unique): it cannot initialize an aggregate in place.
    : components_(new Components{{loop, service, store, meta, host, options, view.settings,
                                  PeerTable(loop, network, options.cluster_key, view, &host),
                                  LayoutCache(meta), Throttle(loop), RecentRanges(store)}}) {}

RedundancyManager::~RedundancyManager() = default;

void RedundancyManager::UpdatePeers(const ClusterView& view) {
  components_->context.peers.Update(view);
  components_->reserve.UpdateLimit();
}

Status RedundancyManager::CheckFence(const Dependency& dependency) const {
  return components_->context.peers.CheckFence(dependency);
}

Status RedundancyManager::CheckFence(FileId file, const ParityData& parity,
                                     TimePoint open_time) const {
  for (const GroupMember& member : parity.group.members) {
    SF_RETURN_IF_ERROR(
        CheckFence(Dependency{member.fragment.home, GetIncarnation(member.home_position)}));
    if (member.delegate) SF_RETURN_IF_ERROR(CheckFence(*member.delegate));
  }
  return components_->pass_service.writer_fence().CheckGroup(file, parity, open_time);
}

Status RedundancyManager::CheckDomains(Revision domain_revision) const {
  const Revision current = components_->context.peers.view().domain_revision;
  if (domain_revision >= current) return {};
  return MakeError(kFencedError, "domain_revision={} is older than {}", domain_revision, current);
}

Status RedundancyManager::CheckFragment(FileId file, const FragmentKey& key, ServerId delegate) {
  SF_RETURN_IF_ERROR(components_->pass_service.AdmitFragment(file, key));
  SF_RETURN_IF_ERROR(components_->context.CheckNotRevoking(file, key));
  return components_->unconfirmed.AdmitFragment(file, key, delegate);
}

Status RedundancyManager::CheckLocation(FileId file, const FragmentLocation& location,
                                        Incarnation home_incarnation) {
  SF_RETURN_IF_ERROR(CheckFragment(file, location.fragment.GetKey(), location.delegate.server));
  // An earlier incarnation may have stored the data, released the copy and then lost its disk.
  // An acting owner cannot take the data instead, but it releases no copy that was sent in its
  // epoch.
  if (!components_->context.IsActing()) home_incarnation = 0;
  home_incarnation = std::max(home_incarnation, GetIncarnation(location.fragment.version));
  SF_RETURN_IF_ERROR(CheckFence(Dependency{location.fragment.home, home_incarnation}));
  return CheckFence(location.delegate);
}

std::optional<std::set<ServerId>> RedundancyManager::ListUnconfirmedDelegates(FileId file) const {
  return components_->unconfirmed.ListDelegates(file);
}

Status RedundancyManager::CheckSpace(Duration age, Duration timeout) const {
  return components_->tracker.CheckSpace(age, timeout);
}

bool RedundancyManager::CheckOverfull(FileId file) {
  return components_->peer_space.CheckOverfull(file);
}

Status RedundancyManager::CheckDiskStaysFull(TimePoint start_time, TimePoint deadline) {
  return components_->full_disk_check.CheckDiskStaysFull(start_time, deadline);
}

bool RedundancyManager::IsCaughtUp() const { return components_->catch_up.IsCaughtUp(); }

bool RedundancyManager::LacksSpaceForCatchUp() const { return components_->catch_up.LacksSpace(); }

Task<Status> RedundancyManager::WaitUntilRangesCaughtUp(FileId file, std::vector<Extent> ranges,
                                                        TimePoint deadline, CatchUpScope scope) {
  return components_->catch_up.WaitUntilRangesCaughtUp(file, std::move(ranges), deadline, scope);
}

bool RedundancyManager::HasOnlyMarksPending() const {
  return components_->catch_up.HasOnlyMarksPending();
}

bool RedundancyManager::IsScanningAfterReturn() const {
  return components_->context.repair.IsScanningAfterReturn();
}

Task<Status> RedundancyManager::WaitUntilCaughtUp(FileId file, TimePoint deadline) {
  return components_->catch_up.WaitUntilCaughtUp(file, deadline);
}

Task<Result<SharedBytes>> RedundancyManager::RecoverFragment(FileId file, FragmentEntry entry,
                                                             TimePoint deadline) {
  const Promise<Result<SharedBytes>> recovered(components_->context.loop);
  TaskScope recovery;
  recovery.Spawn(components_->recovery.Recover(file, std::move(entry), IoPriority::kForeground),
                 [recovered](Result<SharedBytes> data) { recovered.Set(std::move(data)); });
  std::optional<Result<SharedBytes>> data = co_await recovered.WaitUntil(deadline);
  if (!data) {
    co_return MakeError(kRetryError, "a fragment of file={} was not recovered in time", file);
  }
  if (data->status().code() == ENOENT) co_return Status(kRetryError, data->status().message());
  co_return std::move(*data);
}

bool RedundancyManager::IsUnconfirmed(FileId file, const FragmentEntry& entry) const {
  return components_->unconfirmed.Contains(file, entry);
}

Task<Status> RedundancyManager::ProtectFragment(FileId file, FragmentEntry entry,
                                                TimePoint deadline) {
  return components_->read_protector.ProtectFragment(file, std::move(entry), deadline);
}

void RedundancyManager::PrepareShutdown() { components_->unconfirmed.LogFinalBound(); }

void RedundancyManager::NoteFragment(FileId file, const FragmentKey& key) {
  components_->context.throttle.NoteForegroundRequest();
  components_->context.recent_ranges.Note(file, key);
  components_->reserve.NoteLaggingServer(key.home);
  components_->tracker.NoteFragment(file, key);
}

void RedundancyManager::NoteResentGroup(FileId file, const ParityGroup& group) {
  components_->tracker.NoteResentGroup(file, group.members.front().fragment.GetKey());
}

void RedundancyManager::NoteMarks(const UpdateFile& update,
                                  const std::vector<Dependency>& holders) {
  components_->mark_replicator.NoteMarks(update, holders);
}

void RedundancyManager::NoteTruncate(FileId file) { components_->tracker.NoteTruncate(file); }

void RedundancyManager::NoteForegroundRequest() {
  components_->context.throttle.NoteForegroundRequest();
}

void RedundancyManager::BeginForegroundIo() { components_->context.throttle.BeginForegroundIo(); }

void RedundancyManager::EndForegroundIo() { components_->context.throttle.EndForegroundIo(); }

RedundancyStatistics RedundancyManager::GetStatistics() const {
  RedundancyStatistics statistics = components_->context.statistics;
  statistics.blocked_file = components_->recovery.GetBlockedFile();
  if (components_->segment_repair.is_running()) statistics.phase = RedundancyPhase::kRebuilding;
  if (components_->context.repair.IsRepairing()) {
    statistics.phase = components_->catch_up.IsCaughtUp() ? RedundancyPhase::kRebuilding
                                                          : RedundancyPhase::kCatchingUp;
  }
  return statistics;
}

}  // namespace stripeflow
