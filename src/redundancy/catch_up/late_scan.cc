#include "redundancy/catch_up/late_scan.h"

#include <spdlog/spdlog.h>

#include "redundancy/extents.h"
#include "redundancy/reconciler/fragment_window.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

constexpr Duration kViewCheckInterval = kHeartbeatInterval / 4;

std::uint64_t GetPeerBit(ServerId peer) { return std::uint64_t{1} << (peer % 64); }

}  // namespace

LateScan::LateScan(RedundancyContext& context, MissingFragmentHandler on_missing_fragments)
    : context_(context),
      on_missing_fragments_(std::move(on_missing_fragments)),
      reporter_(context),
      formats_(context.meta) {
  const std::uint64_t peer_mask = context.store.GetVariable(Variable::kUnscannedPeerMask);
  if (peer_mask == 0) return;
  const LogPosition position = context.store.GetVariable(Variable::kUnscannedPosition);
  for (const ServerId peer : context.peers.ListLinkedIds(context.server_id())) {
    if (peer != context.server_id() && (peer_mask & GetPeerBit(peer)) != 0)
      AddRange(peer, {position, MakeStamp(GetIncarnation(position) + 1, 0)});
  }
  if (saver_.size() == 0) saver_.Spawn(SavePendingScans());
}

void LateScan::AddPeer(ServerId peer) {
  AddRange(peer, {context_.options.repair_order->position, context_.GetFirstVersion()});
}

void LateScan::AddRange(ServerId peer, ScanRange range) {
  const auto [scan, is_new] = pending_scans_.try_emplace(peer, range);
  scan->second = {std::min(scan->second.position, range.position),
                  std::max(scan->second.end_version, range.end_version)};
  if (is_new) scans_.Spawn(ScanAfterReturn(peer));
  if (saver_.size() == 0) saver_.Spawn(SavePendingScans());
}

Status LateScan::CheckPass(const std::vector<Dependency>& dependencies) const {
  for (const auto& [server, incarnation] : dependencies) {
    if (!pending_scans_.contains(server)) continue;
    const ServerInfo* info = context_.peers.view().FindServer(server);
    if (info != nullptr && info->IsActing() && info->incarnation == incarnation) continue;
    return MakeError(kRetryError, "server={} has not scanned the disk of server={} yet",
                     context_.server_id(), server);
  }
  return {};
}

Task<> LateScan::ScanAfterReturn(ServerId peer) {
  std::optional<ScanCursor> cursor = ScanCursor();
  const auto scan_pages = [&] { return ScanPages(peer, cursor); };
  while (cursor) {
    co_await SleepFor(context_.loop, kViewCheckInterval);
    co_await RetryUntilDone(context_, fmt::format("the late scan of server={}", peer), scan_pages);
  }
  const LogPosition log_end = pending_scans_.extract(peer).mapped().position;
  const auto check_log_end = [&] { return reporter_.CheckLogEnd(peer, log_end); };
  co_await RetryUntilDone(context_, fmt::format("the query of server={}", peer), check_log_end);
}

Task<Status> LateScan::ScanPages(ServerId peer, std::optional<ScanCursor>& cursor) {
  while (cursor) {
    const ServerInfo* info = context_.peers.view().FindServer(peer);
    if (info == nullptr || info->shard.is_retired) break;
    if (info->IsActing() || info->expired_revision != 0) co_return Status();
    const Dependency disk{peer, info->incarnation};
    const ScanRequest request{.requester = {context_.server_id(), context_.options.incarnation},
                              .position = pending_scans_.at(peer).position,
                              .cursor = *cursor};
    ScanRequest summary_request = request;
    summary_request.lists_files = false;
    SF_CO_ASSIGN_OR_RETURN(ScanReply reply,
                           co_await context_.peers.Call(peer, summary_request, kIndexCallTimeout));
    if (reply.may_have_members) {
      SF_CO_ASSIGN_OR_RETURN(reply, co_await context_.peers.Call(peer, request, kDataCallTimeout));
    }
    // An acting owner may have answered.
    SF_CO_RETURN_IF_ERROR(context_.peers.CheckFence(disk));
    for (const ScannedFile& scanned : reply.files) {
      const Status status = co_await AddMissingFragments(peer, scanned);
      if (status.code() != ESTALE) SF_CO_RETURN_IF_ERROR(status);
    }
    cursor = reply.next;
  }
  cursor.reset();
  co_return Status();
}

Task<Status> LateScan::AddMissingFragments(ServerId peer, const ScannedFile& scanned) {
  const FileId file = scanned.file;
  std::vector<Record> records;
  std::vector<FragmentKey> keys;
  std::vector<Extent> ranges;
  for (const FragmentEntry& entry : scanned.members) {
    if (entry.fragment.version >= pending_scans_.at(peer).end_version) continue;
    SF_CO_RETURN_IF_ERROR(ValidateFragment(entry.fragment, context_.settings.chunk_size));
    SF_CO_ASSIGN_OR_RETURN(const auto stored,
                           co_await context_.store.GetFragment(file, entry.fragment.GetKey()));
    if (stored) continue;
    records.emplace_back(PutFragment{file, entry});
    keys.push_back(entry.fragment.GetKey());
    ranges.push_back(GetSpan(entry.fragment.extents));
  }
  if (records.empty()) co_return Status();
  const Status status = co_await AppendRecords(context_, std::move(records));
  // Some records may have committed despite an error.
  on_missing_fragments_(file);
  context_.host.AnnounceChange(file);
  for (const Extent range : CoverExtents(ranges)) context_.host.SendPageNotices(file, range);
  SF_CO_RETURN_IF_ERROR(status);
  // The catch-up is about to find them too.
  if (context_.repair.has_lost_records() || context_.GetShardState().has_returned)
    co_return Status();
  // A dead fragment proves no loss: it may have been freed before a late group listed it.
  for (const FragmentKey& key : keys) {
    SF_CO_ASSIGN_OR_RETURN(const bool is_live, co_await IsFragmentLive(context_.store, file, key));
    if (!is_live) continue;
    spdlog::warn("this disk lacks data of file={} that server={} lists", file, peer);
    reporter_.ReportRollback(peer);
    break;
  }
  co_return Status();
}

Task<> LateScan::SavePendingScans() {
  while (true) {
    co_await SleepFor(context_.loop, kViewCheckInterval);
    LogPosition position = 0;
    for (const auto& [peer, range] : pending_scans_) position = std::max(position, range.position);
    std::uint64_t peer_mask = 0;
    for (const auto& [peer, range] : pending_scans_) {
      if (range.position == position) peer_mask |= GetPeerBit(peer);
    }
    if (position == context_.store.GetVariable(Variable::kUnscannedPosition) &&
        peer_mask == context_.store.GetVariable(Variable::kUnscannedPeerMask)) {
      if (pending_scans_.empty()) break;
    } else if (formats_.IsActive(kRollbackFormatVersion)) {
      std::vector<Record> records;
      records.emplace_back(SetVariable{Variable::kUnscannedPosition, position});
      records.emplace_back(SetVariable{Variable::kUnscannedPeerMask, peer_mask});
      // After a failure, the next iteration repeats it.
      std::ignore = co_await AppendRecords(context_, std::move(records));
    }
  }
}

}  // namespace stripeflow
