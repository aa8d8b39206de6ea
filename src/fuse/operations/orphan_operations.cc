#include "fuse/operations/orphan_operations.h"

#include "base/run_on_executor.h"
#include "fuse/callers/call_identity.h"
#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kHoldPollInterval = 5ms;
// A call in progress, such as the unlink itself, also refers to the inode. An exact count of a
// quota waits this long for it.
constexpr Duration kCallReferenceTime = 1s;
constexpr Duration kReferencePollInterval = 250ms;

Task<Status> ReleaseOrphan(Shard& shard, FileId id, Orphan orphan) {
  const ReleaseOrphanRequest release{.session = orphan.session, .file = id};
  // After a failure the file is deleted when the session is closed.
  const Result<EmptyReply> reply = co_await shard.link().CallMeta(release);
  co_return reply.status();
}

// The kernel sends no request for an O_PATH descriptor. It ends early if an open takes the orphan
// back, and returns false at `deadline`.
Task<bool> TryReleaseUnreferenced(Shard& shard, FileId id, Duration interval, TimePoint deadline) {
  const KernelInode inode(shard.mount().connection(), id);
  while (shard.releases().IsPending(id)) {
    if (!inode.IsReferenced()) {
      const std::vector<Orphan> orphans = shard.releases().TakePending(id);
      for (const Orphan& orphan : orphans) std::ignore = co_await ReleaseOrphan(shard, id, orphan);
      break;
    }
    if (shard.loop().Now() >= deadline) co_return false;
    co_await SleepFor(shard.loop(), interval);
  }
  co_return true;
}

Task<> ReleaseAfterDescriptors(Shard& shard, FileId id) {
  co_await TryReleaseUnreferenced(shard, id, kReferencePollInterval, TimePoint::max());
}

Task<Status> ReleaseAfterCalls(Shard& shard, FileId id) {
  const bool has_ended = co_await TryReleaseUnreferenced(shard, id, kHoldPollInterval,
                                                         shard.loop().Now() + kCallReferenceTime);
  if (!has_ended) shard.RunUntilShutdown(ReleaseAfterDescriptors(shard, id));
  co_return Status();
}

Task<> AdoptAfterHolds(Shard& shard, FileId id, Orphan orphan) {
  RetryTable& retries = shard.mount().retries();
  do {
    const std::vector<FileHold> holds = retries.ListHolds(id, shard.loop().Now());
    for (const FileHold& hold : holds) {
      const auto check = [hold] { return HasCallEnded(hold.thread_id, hold.call); };
      const bool has_ended = co_await RunOnExecutor(shard.loop(), shard.executor(), check);
      if (has_ended) retries.EndHold(hold.thread_id, id, hold.time);
    }
    co_await SleepFor(shard.loop(), kHoldPollInterval);
  } while (!retries.ListHolds(id, shard.loop().Now()).empty());
  AdoptOrphan(shard, id, std::move(orphan));
}

Task<> AdoptOnceUnlinked(Shard& shard, FileId id, Orphan orphan) {
  const TimePoint deadline = shard.loop().Now() + kMaxMutationRetryTime;
  while (shard.loop().Now() < deadline || shard.files().open_nodes().contains(id)) {
    const Result<FileInfo> info = co_await shard.link().LookUpFile(id);
    if (info.status().code() == ESTALE) co_return;
    if (info.ok() && info->parent == 0) co_return AdoptOrphan(shard, id, std::move(orphan));
    co_await SleepFor(shard.loop(), kPollInterval);
  }
}

}  // namespace

void AdoptOrphan(Shard& shard, FileId id, Orphan orphan) {
  const std::shared_ptr<FileNode> node = shard.files().Find(id);
  if (node) node->is_unlinked = true;
  if (node && node->open_count != 0) {
    node->orphans.push_back(std::move(orphan));
  } else if (!shard.mount().retries().TryRelease(id, shard.loop().Now())) {
    shard.RunUntilShutdown(AdoptAfterHolds(shard, id, std::move(orphan)));
  } else {
    // That shard's connection leads to the service that has just removed the name.
    Shard& sender = shard.mount().GetNamespaceShard();
    if (orphan.is_known_to_kernel) sender.releases().AddPending(id, orphan);
    sender.Post([&sender, id, orphan] {
      sender.RunDetached(sender.releases().RunRelease(orphan.is_known_to_kernel
                                                          ? ReleaseAfterCalls(sender, id)
                                                          : ReleaseOrphan(sender, id, orphan)));
    });
  }
}

void AdoptPossibleOrphan(Shard& shard, FileId id, Orphan orphan) {
  shard.RunUntilShutdown(AdoptOnceUnlinked(shard, id, std::move(orphan)));
}

Task<Status> DeleteOrphansOfExitedMounts(ClusterLink& link) {
  const ListSilentSessionsRequest request{.host_process = GetOwnProcessIdentity()};
  SF_CO_ASSIGN_OR_RETURN(const SilentSessionList list, co_await link.CallMeta(request));
  for (const SilentSession& session : list.sessions) {
    const CloseSessionRequest close{session.id};
    if (HasExited(session.owner)) SF_CO_RETURN_IF_ERROR(co_await link.CallMeta(close));
  }
  co_return Status();
}

}  // namespace stripeflow::mount
