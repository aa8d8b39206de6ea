#include "fuse/operations/quota_operations.h"

#include <sys/stat.h>

#include "client/call.h"
#include "fuse/mount.h"
#include "meta_client/quota_query.h"

namespace stripeflow::mount {
namespace {

// Older limits are read again before a charge. If that fails, they stay in force.
constexpr Duration kLimitLifetime = 3s;
constexpr Duration kRefreshTimeout = 2s;
// How long a call waits for that if its owners had no quota.
constexpr Duration kUnlimitedOwnerTimeout = 250ms;
// A count may include calls that the estimate has too. A call waits this long for them to finish.
constexpr Duration kRecountTimeout = 3s;
constexpr Duration kRecountDelay = 20ms;
// Replaces kLimitLifetime for the record of an open file whose owners had no quota.
constexpr Duration kUnlimitedRecordLifetime = 60s;

QuotaOwners ListFileOwners(const FileNode& node) {
  return ListOwners(node.permissions().uid, node.permissions().gid);
}

// With `is_exact`, the usage is from a count that begins after this call.
Task<Result<QuotaReply>> ReadQuotas(Shard& shard, QuotaOwners owners, TimePoint deadline,
                                    bool is_exact) {
  // A file counts until its release.
  if (is_exact) co_await shard.mount().GetNamespaceShard().releases().WaitForReleases(shard.loop());
  QuotaTable& quotas = shard.mount().quotas();
  MetaClient& meta = shard.link().meta();
  const TimePoint start_time = shard.loop().Now();
  const GetQuotaRequest request = quotas.BeginRefresh(owners, start_time);
  Task<Result<QuotaReply>> call =
      is_exact ? FetchCurrentQuota(meta, request, deadline) : meta.Call(request, deadline);
  SF_CO_ASSIGN_OR_RETURN(QuotaReply reply, co_await call);
  if (reply.quotas.size() != owners.size()) {
    co_return MakeError(EPROTO, "quota_count={} differs from owner_count={}", reply.quotas.size(),
                        owners.size());
  }
  for (const OwnerQuota& quota : reply.quotas) quotas.EndRefresh(quota, start_time, is_exact);
  co_return reply;
}

Task<Status> RefreshQuotas(Shard& shard, QuotaOwners owners) {
  QuotaTable& quotas = shard.mount().quotas();
  const bool has_limits = quotas.FindRefreshTime(owners).has_value();
  const TimePoint deadline = shard.link().GetDeadline();
  Status status;
  // The service waits for its count before each reply.
  do {
    const TimePoint now = shard.loop().Now();
    if (now >= deadline)
      co_return MakeError(ETIMEDOUT, "the first count of a quota's usage has not ended");
    const TimePoint call_deadline = has_limits ? now + kRefreshTimeout : deadline;
    status = (co_await ReadQuotas(shard, owners, call_deadline, /*is_exact=*/false)).status();
  } while (status.ok() && quotas.IsCountPending(owners));
  quotas.NoteRefreshEnd(owners, shard.loop().Now(), status.ok());
  co_return has_limits ? Status() : status;
}

// Waits for a refresh only if the limits are older than kLimitLifetime, or the usage is unknown.
Task<Status> RefreshQuotasIfDue(Shard& shard, const QuotaOwners& owners) {
  QuotaTable& quotas = shard.mount().quotas();
  const TimePoint now = shard.loop().Now();
  const bool is_refresh_due = quotas.TakeRefresh(owners, now);
  const std::optional<TimePoint> refresh_time = quotas.FindRefreshTime(owners);
  if (refresh_time < now - kLimitLifetime || quotas.IsCountPending(owners)) {
    const bool is_unlimited = refresh_time && quotas.SelectLimited(owners).empty();
    const TimePoint deadline = is_unlimited ? now + kUnlimitedOwnerTimeout : TimePoint::max();
    const Promise<Status> refresh = shard.RunDetached(RefreshQuotas(shard, owners));
    co_return (co_await refresh.WaitUntil(deadline)).value_or(Status());
  }
  if (is_refresh_due) shard.RunDetached(RefreshQuotas(shard, owners));
  co_return Status();
}

Task<Status> ReadRecord(Shard& shard, FileNode& node, RecordCheck& check) {
  const LookupRequest lookup{.path = {.base = node.id}};
  const Result<FileInfo> info =
      co_await shard.link().meta().Call(lookup, check.time + kRefreshTimeout);
  shard.mount().quotas().is_lookup_stalled() = info.status().code() == ETIMEDOUT;
  SF_CO_RETURN_IF_ERROR(info);
  SF_CO_RETURN_IF_ERROR(shard.files().Update(*info));
  const QuotaOwners owners = ListFileOwners(node);
  SF_CO_RETURN_IF_ERROR(co_await RefreshQuotasIfDue(shard, owners));
  if (info->last_truncate.revision <= check.truncate_revision ||
      shard.mount().quotas().SelectLimited(owners).empty())
    co_return Status();
  SF_CO_RETURN_IF_ERROR(co_await node.QuerySize(shard.loop().Now() + kRefreshTimeout));
  check.truncate_revision = std::max(check.truncate_revision, info->last_truncate.revision);
  co_return Status();
}

Task<Status> CheckRecord(Shard& shard, std::shared_ptr<FileNode> node,
                         std::shared_ptr<RecordCheck> check) {
  const Status status = co_await ReadRecord(shard, *node, *check);
  check->has_failed = !status.ok();
  check->is_running = false;
  check->time = shard.loop().Now();
  check->ended.NotifyAll();
  co_return status;
}

// Only the calls of limited owners wait for the check. If it fails, the known values stay in force,
// and no call waits again until a check has succeeded.
Task<> CheckRecordIfDue(Shard& shard, FileNode& node) {
  const auto entry = shard.record_checks().find(node.id);
  // A call by path has just looked the file up.
  if (entry == shard.record_checks().end()) co_return;
  const std::shared_ptr<RecordCheck> state = entry->second;
  RecordCheck& check = *state;
  const TimePoint now = shard.loop().Now();
  if (!check.is_running && now < check.time + kLimitLifetime) co_return;
  const bool is_limited = !shard.mount().quotas().SelectLimited(ListFileOwners(node)).empty();
  if (!check.is_running && (is_limited || now >= check.time + kUnlimitedRecordLifetime)) {
    check.is_running = true;
    check.time = now;
    shard.RunDetached(CheckRecord(shard, shard.files().Find(node.id), state));
  }
  const bool may_stall = check.has_failed || shard.mount().quotas().is_lookup_stalled();
  if (is_limited && check.is_running && !may_stall)
    co_await check.ended.WaitUntil(check.time + kRefreshTimeout);
}

// `node` is null for an additional file. Otherwise it supplies the owners and the known size.
Task<Result<QuotaReservation>> ChargeOwners(Shard& shard, FileNode* node, QuotaCharge charge) {
  QuotaTable& quotas = shard.mount().quotas();
  const auto try_charge = [&] {
    if (node != nullptr) charge.known_size = node->last_known_size;
    return quotas.TryCharge(charge);
  };
  if (node != nullptr) charge.owners = ListFileOwners(*node);
  SF_CO_RETURN_IF_ERROR(co_await RefreshQuotasIfDue(shard, charge.owners));
  Result<QuotaReservation> reservation = try_charge();
  if (reservation.ok()) co_return reservation;
  if (node != nullptr) {
    co_await node->write_behind.Drain();
    // Other mounts may have raised the size already, or changed an owner.
    SF_CO_RETURN_IF_ERROR(co_await node->QuerySize(shard.link().GetDeadline()));
    SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await shard.link().LookUpFile(node->id));
    SF_CO_RETURN_IF_ERROR(shard.files().Update(info));
    if (ListFileOwners(*node) != charge.owners)
      co_return co_await ChargeOwners(shard, node, charge);
  }
  const TimePoint deadline = shard.loop().Now() + kRecountTimeout;
  while (true) {
    const bool is_last_count = shard.loop().Now() >= deadline;
    SF_CO_RETURN_IF_ERROR(co_await ReadQuotas(shard, quotas.SelectLimited(charge.owners),
                                              shard.link().GetDeadline(), /*is_exact=*/true));
    reservation = try_charge();
    if (!reservation.ok() && node != nullptr && !charge.is_append) {
      // The count may include a growth of this file that the known size lacks.
      SF_CO_RETURN_IF_ERROR(co_await node->QuerySize(shard.link().GetDeadline()));
      reservation = try_charge();
    }
    if (reservation.status().code() != EAGAIN) co_return reservation;
    if (is_last_count) co_return Status(EDQUOT, reservation.status().message());
    co_await SleepFor(shard.loop(), kRecountDelay);
  }
}

}  // namespace

Task<Status> LoadQuotas(Shard& shard, const FileNode& node) {
  const QuotaOwners owners = ListFileOwners(node);
  if (shard.mount().quotas().FindRefreshTime(owners)) co_return Status();
  co_return co_await RefreshQuotas(shard, owners);
}

Task<Result<QuotaReservation>> ChargeNewFile(Shard& shard, const CreateRequest& create) {
  // The kernel has just checked them, so they are rarely missing.
  std::optional<Permissions> parent = shard.mount().directories().Find(create.path.base);
  if (!parent) {
    SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await shard.link().LookUpFile(create.path.base));
    parent = Permissions::FromFile(info);
  }
  const std::uint32_t gid = (parent->mode & S_ISGID) != 0 ? parent->gid : create.gid;
  QuotaCharge charge{ListOwners(create.uid, gid)};
  co_return co_await ChargeOwners(shard, nullptr, std::move(charge));
}

Task<Result<QuotaReservation>> ChargeSize(Shard& shard, FileNode& node, std::uint64_t end_offset) {
  co_await CheckRecordIfDue(shard, node);
  if (end_offset <= node.last_known_size) co_return QuotaReservation();
  QuotaCharge charge{.file = node.id, .end_offset = end_offset};
  co_return co_await ChargeOwners(shard, &node, std::move(charge));
}

Task<Result<QuotaReservation>> ChargeAppend(Shard& shard, FileNode& node, std::uint64_t size) {
  co_await CheckRecordIfDue(shard, node);
  QuotaCharge charge{.file = node.id, .end_offset = size, .is_append = true};
  co_return co_await ChargeOwners(shard, &node, std::move(charge));
}

void RecordOwnTruncate(Shard& shard, const FileNode& node) {
  const auto entry = shard.record_checks().find(node.id);
  if (entry != shard.record_checks().end())
    entry->second->truncate_revision = node.file->known_size.truncate_revision;
}

Task<Result<QuotaReservation>> ChargeNewOwners(Shard& shard, const fuse_ctx& caller,
                                               const SetAttributesRequest& update) {
  QuotaCharge charge;
  if (update.uid) charge.owners.push_back({OwnerKind::kUser, *update.uid});
  if (update.gid) charge.owners.push_back({OwnerKind::kGroup, *update.gid});
  if (charge.owners.empty() || caller.uid == 0) co_return QuotaReservation();
  SF_CO_RETURN_IF_ERROR(co_await RefreshQuotasIfDue(shard, charge.owners));
  charge.owners = shard.mount().quotas().SelectLimited(charge.owners);
  if (charge.owners.empty()) co_return QuotaReservation();
  SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await shard.link().LookUpFile(update.file));
  for (const QuotaOwner owner : ListOwners(info.uid, info.gid)) std::erase(charge.owners, owner);
  if (charge.owners.empty()) co_return QuotaReservation();
  if (info.type == FileType::kRegular) {
    SF_CO_ASSIGN_OR_RETURN(const std::shared_ptr<FileNode> node, shard.files().Update(info));
    co_await node->write_behind.Drain();
    SF_CO_RETURN_IF_ERROR(co_await node->QuerySize(shard.link().GetDeadline()));
    charge.end_offset = node->queried_size();
  }
  co_return co_await ChargeOwners(shard, nullptr, std::move(charge));
}

Task<Result<OwnerQuota>> FetchQuota(Shard& shard, QuotaOwner owner, bool counts_unlimited) {
  const QuotaOwners owners(1, owner);
  const TimePoint deadline = shard.link().GetDeadline();
  SF_CO_ASSIGN_OR_RETURN(QuotaReply reply,
                         co_await ReadQuotas(shard, owners, deadline, counts_unlimited));
  if (!counts_unlimited && reply.quotas[0].limits != QuotaAmount()) {
    SF_CO_ASSIGN_OR_RETURN(reply, co_await ReadQuotas(shard, owners, deadline, /*is_exact=*/true));
  }
  co_return reply.quotas[0];
}

}  // namespace stripeflow::mount
