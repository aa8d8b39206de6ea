#include "fuse/operations/claim_operations.h"

#include "fuse/mount.h"
#include "meta_client/mount_registry.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kIdlePollInterval = 5s;
// For `kActiveTime` after a new claim, since a rebalance waits for the answers to each.
constexpr Duration kActivePollInterval = 500ms;
constexpr Duration kActiveTime = 1min;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kRegistrationPollInterval = 2ms;
constexpr Duration kUnregistrationTimeout = 1s;

const MountProcess& GetMountProcess(EventLoop& loop) {
  static const MountProcess kIdentity = [&] {
    MountProcess identity{.process = GetOwnProcessIdentity()};
    loop.FillSecureRandom(std::as_writable_bytes(std::span(&identity.id, 1)));
    return identity;
  }();
  return kIdentity;
}

bool IsInUse(Shard& owner, FileId id) {
  const std::shared_ptr<FileNode> node = owner.files().Find(id);
  return node && (node->open_count != 0 || node->write_behind.GetEndOffset() != 0);
}

Task<std::vector<FileId>> ListFilesInUse(Shard& shard, std::vector<FileId> files) {
  for (const std::unique_ptr<Shard>& owner : shard.mount().GetDataShards()) {
    const Promise<std::vector<FileId>> remaining(shard.loop());
    owner->Post([&shard, &owner = *owner, files = std::move(files), remaining]() mutable {
      std::erase_if(files, [&](FileId id) {
        return &owner.mount().GetShard(id) == &owner && !IsInUse(owner, id);
      });
      shard.Post([files = std::move(files), remaining] { remaining.Set(files); });
    });
    files = co_await remaining.Wait();
  }
  co_return files;
}

}  // namespace

Task<> AnswerClaimsPeriodically(Shard& shard) {
  EventLoop& loop = shard.loop();
  ClaimTable& claims = shard.mount().claims();
  AnswerClaimRequest request{.answer = {GetMountProcess(loop)}};
  bool has_listed_host = false;
  for (TimePoint active_end_time = TimePoint::min();;) {
    const Result<FileClaim> claim = co_await shard.link().CallMeta(request);
    if (!claim.ok()) {
      co_await SleepFor(loop, claims.IsRegistered() ? kIdlePollInterval : kRetryDelay);
      continue;
    }
    request.open_files.clear();
    if (!claims.IsRegistered() || claim->id != request.answer.answered_claim_id) {
      // From here on, each open of a claimed file withdraws that itself.
      claims.SetClaim(*claim, loop.Now());
      request.open_files = co_await ListFilesInUse(shard, claim->files);
      request.answer.answered_claim_id = claim->id;
      if (!claim->files.empty()) {
        active_end_time = loop.Now() + kActiveTime;
        continue;
      }
    }
    if (!has_listed_host) {
      // A mount that was killed would otherwise block every rebalance.
      auto listing = ListRunningMounts(shard.link().meta(), GetOwnProcessIdentity().host,
                                       loop.Now() + kIdlePollInterval);
      const Result<std::vector<RegisteredMount>> mounts = co_await listing;
      has_listed_host = mounts.ok();
    }
    const bool is_active = loop.Now() < active_end_time;
    co_await SleepFor(loop, AddJitter(loop, is_active ? kActivePollInterval : kIdlePollInterval));
  }
}

Task<> UnregisterMount(Shard& shard) {
  const ForgetMountRequest request{GetMountProcess(shard.loop())};
  // After a failure, the next mount or rebalance on this host does it.
  std::ignore =
      co_await shard.link().meta().Call(request, shard.loop().Now() + kUnregistrationTimeout);
}

Task<Status> PreventReplacement(Shard& shard, FileNode& node) {
  ClaimTable& claims = shard.mount().claims();
  for (const TimePoint deadline = shard.link().GetDeadline(); !claims.IsRegistered();) {
    if (shard.loop().Now() >= deadline)
      co_return MakeError(ETIMEDOUT, "the metadata service has not registered the mount");
    co_await SleepFor(shard.loop(), kRegistrationPollInterval);
  }
  while (claims.MayBeReplaced(node.id, node.lookup_time)) {
    const TimePoint start_time = shard.loop().Now();
    SF_CO_RETURN_IF_ERROR(co_await shard.link().CallMeta(KeepFileRequest{node.id}));
    node.lookup_time = std::max(node.lookup_time, start_time);
    claims.RecordWithdrawal(node.id, start_time);
  }
  co_return Status();
}

}  // namespace stripeflow::mount
