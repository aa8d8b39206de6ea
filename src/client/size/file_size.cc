#include "client/size/file_size.h"

#include <algorithm>
#include <functional>

#include "client/connections/server_request.h"
#include "client/file_queries.h"
#include "client/size/reported_sizes.h"
#include "client/size/size_watcher.h"
#include "client/size/truncate_versions.h"
#include "client/write/commit_writer.h"
#include "protocol/meta_restore_messages.h"
#include "protocol/placement.h"
#include "protocol/query_messages.h"
#include "protocol/shard_map.h"

namespace stripeflow::client {
namespace {

constexpr Duration kBufferedEndPollInterval = 10ms;

std::int64_t GetLatestTime(const Call& call) {
  return call.file_clock().GetLatestTime(call.engine().meta.clock());
}

// The caller may report the file's time, so each server must have been told of one as late.
bool CoversLatestTime(const Call& call, std::int64_t sent_time_ns, TimePoint send_time) {
  const Duration lead(GetLatestTime(call) - sent_time_ns);
  return lead <= call.loop().Now() - send_time + kFileTimeTolerance;
}

SizeRequest MakeSizeRequest(Call& call, Revision min_revision, bool allows_provisional) {
  return {.file = call.file(),
          .min_revision = min_revision,
          .allows_provisional = allows_provisional,
          .append = call.announced_append(),
          .client_time_ns = call.write_time_check().is_querying() ? 0 : GetLatestTime(call)};
}

Status MergeSizeReply(Call& call, ServerId server, const SizeReply& reply) {
  if (reply.size > kMaxFileSize)
    return MakeError(EPROTO, "server {} reported size={}", server, reply.size);
  // See ReportedSizes.
  call.known_size().Merge(reply.truncate_revision, call.has_parity() ? 0 : reply.size);
  call.RecordWriteTime(reply.write_time_ns);
  call.buffered_end_offset() = std::max(call.buffered_end_offset(), reply.buffered_end_offset);
  return {};
}

// With `is_batched`, the server is not expected to wait.
Task<Result<SizeBatchReply::Entry>> FetchSize(Call& call, ServerId server,
                                              SizeBatchRequest::Entry request, bool is_batched) {
  SizeBatchReply::Entry entry;
  if (is_batched && !request.query.append) {
    SF_CO_ASSIGN_OR_RETURN(entry, co_await call.engine().size_batcher.Fetch(call, server, request));
  } else {
    SF_CO_ASSIGN_OR_RETURN(entry.size,
                           co_await CallServer(call, server, "size query", request.query));
  }
  SF_CO_RETURN_IF_ERROR(MergeSizeReply(call, server, *entry.size));
  co_return entry;
}

// Repeats the request while the server's answer is older than a truncate that this client knows.
Task<Result<SizeBatchReply::Entry>> FetchCurrentSize(Call& call, ServerId server,
                                                     bool allows_provisional, bool is_batched) {
  for (int lag_count = 0;; ++lag_count) {
    const SizeBatchRequest::Entry request{
        MakeSizeRequest(call, call.known_size().truncate_revision, allows_provisional)};
    SF_CO_ASSIGN_OR_RETURN(const SizeBatchReply::Entry entry,
                           co_await FetchSize(call, server, request, is_batched));
    if (entry.size->truncate_revision >= request.query.min_revision) co_return entry;
    co_await SleepFor(call.loop(), ComputeBackoff(call.loop(), lag_count));
  }
}

// One question to every server of the set. The replies are merged into the call's known size.
class SizeRound {
 public:
  SizeRound(Call& call, std::uint64_t sufficient_size, bool allows_provisional,
            bool requests_leases = false)
      : call_(call),
        sufficient_size_(sufficient_size),
        allows_provisional_(allows_provisional),
        requests_leases_(requests_leases),
        pending_servers_(call.layout().servers),
        data_sizes_(pending_servers_.size(), kMaxFileSize),
        spare_count_(call.GetParityCount()),
        reported_sizes_(call),
        changed_(call.loop()),
        first_requests_(pending_servers_.size()) {}

  // Whether a server was left out although another may have lost its copy of a mark.
  bool NeedsFinalReplies() const {
    return has_provisional_reply_ && reply_count_ < data_sizes_.size();
  }

  bool HasAllLeases() const { return lease_count_ == data_sizes_.size(); }

  // Returns false if a truncate or a rebuild made some of the replies obsolete, if the only server
  // with the largest size has failed, or if NeedsFinalReplies.
  Task<Result<bool>> Run() {
    const TimePoint start_time = call_.loop().Now();
    SendQueries();
    if (call_.has_parity()) queries_.Spawn(SkipRebuiltShards(call_.engine().meta.cached_view()));
    while (!CanFinish()) co_await changed_.Wait();
    if (!IsSufficient() && error_.ok() && !pending_servers_.empty()) {
      co_await WaitForLastServers(call_.loop().Now() - start_time);
    }
    call_.engine().size_batcher.RecordLatency(call_.loop().Now() - start_time);
    while (!IsSufficient() && reported_sizes_.GetMaximum() > call_.known_size().size) {
      SF_CO_ASSIGN_OR_RETURN(const bool is_copied, co_await reported_sizes_.ReplicateMaximum());
      if (!is_copied) co_return false;
    }
    if (IsSufficient()) co_return true;
    SF_CO_RETURN_IF_ERROR(error_);
    // The acting owners of retired shards check that too, but the round may have left them out.
    SF_CO_RETURN_IF_ERROR(
        CheckServersNotRetired(*call_.engine().meta.cached_view(), call_.file(), call_.layout()));
    if (min_revision_ < call_.known_size().truncate_revision || may_precede_rebuild_ ||
        NeedsFinalReplies()) {
      co_return false;
    }
    call_.hole_size() = ComputeHoleSize();
    if (damaged_server_ == kNoServer) co_return true;
    if (call_.accepts_lost_size()) {
      const KnownSize known = call_.known_size();
      SF_CO_ASSIGN_OR_RETURN(const std::uint64_t end, co_await FindStoredEnd(call_, known.size));
      call_.known_size().Merge(known.truncate_revision, end);
      co_return call_.known_size().truncate_revision == known.truncate_revision;
    }
    co_return MakeError(EIO, "server {} reports lost size marks; the size is at least {}",
                        damaged_server_, call_.known_size().size);
  }

 private:
  static constexpr Duration kMinGracePeriod = 20ms;
  static constexpr Duration kActingOwnerGracePeriod = 100ms;
  // Longer than the delay between two connection attempts.
  static constexpr Duration kProvisionalGracePeriod = 1s;

  bool IsSufficient() const { return call_.known_size().size >= sufficient_size_; }
  bool CanFinish() const {
    return IsSufficient() || reported_sizes_.GetMaximum() >= sufficient_size_ || !error_.ok() ||
           pending_servers_.size() <= spare_count_;
  }

  std::uint64_t ComputeHoleSize() const {
    const Layout& layout = call_.layout();
    std::uint64_t hole_size = 0;
    for (std::uint32_t index = 0; index < layout.stripe_count; ++index) {
      const std::uint64_t local_size = layout.GetLocalSize(index, call_.known_size().size);
      hole_size += local_size - std::min(local_size, data_sizes_[index]);
    }
    return hole_size;
  }

  // The last servers add nothing that was acknowledged and is needed, but they may have a further
  // copy of a mark, or the only copy of a failed write's mark.
  Task<> WaitForLastServers(Duration elapsed) {
    ServerPool& servers = call_.servers();
    const auto is_responsive = [&](ServerId id) { return servers.GetLink(id).CheckResponsive(); };
    const bool needs_all_replies =
        has_provisional_reply_ && reported_sizes_.GetMaximum() < sufficient_size_;
    const TimePoint deadline = call_.loop().Now() + (needs_all_replies ? kProvisionalGracePeriod
                                                                       : kMinGracePeriod + elapsed);
    while (!IsSufficient() && error_.ok() && !pending_servers_.empty() &&
           (needs_all_replies || std::ranges::any_of(pending_servers_, is_responsive))) {
      const bool is_notified = co_await changed_.WaitUntil(deadline);
      if (is_notified) continue;
      if (!needs_all_replies && pending_servers_.size() <= call_.GetParityCount()) {
        for (const ServerId id : pending_servers_) servers.GetLink(id).MarkUnresponsive();
      }
      break;
    }
  }

  // They store no marks, and are silent whenever their host is. The view is from after the start of
  // the query, because a disk may have returned.
  Task<> SkipRebuiltShards(std::shared_ptr<const ClusterView> initial_view) {
    const TimePoint start_time = call_.loop().Now();
    const auto is_acting = [this](ServerId server) { return call_.servers().IsActing(server); };
    // A silent server makes the client refresh its view.
    while (std::ranges::none_of(pending_servers_, is_acting))
      co_await SleepFor(call_.loop(), kActingOwnerGracePeriod);
    co_await SleepFor(call_.loop(), kActingOwnerGracePeriod);
    const auto view =
        co_await call_.engine().meta.GetView(kActingOwnerGracePeriod / 2, call_.deadline());
    if (!view.ok()) co_return;
    const auto is_rebuilt = [&](ServerId id) {
      const ServerInfo* server = (*view)->FindServer(id);
      return server != nullptr && server->shard.is_rebuilt && !server->deferred_loss;
    };
    // No rebuild waits for a deleted or migrated file, so too few of its disks may remain.
    std::vector<ServerId> disks = call_.layout().servers;
    std::erase_if(disks, is_rebuilt);
    if (!HasEnoughDomains(**view, disks)) co_return;
    may_precede_rebuild_ = std::ranges::any_of(pending_servers_, [&](ServerId id) {
      const ServerInfo* initial = initial_view->FindServer(id);
      return is_rebuilt(id) && (initial == nullptr || !initial->shard.is_rebuilt ||
                                initial->incarnation != (*view)->FindServer(id)->incarnation);
    });
    if (std::erase_if(pending_servers_, is_rebuilt) != 0 && CanFinish()) changed_.NotifyAll();
    co_await SkipUnusedSpares(*view, std::move(disks), start_time);
  }

  // A spare that has been absent since before the file's creation has no mark either. Its acting
  // owner cannot answer while a second domain is lost.
  Task<> SkipUnusedSpares(std::shared_ptr<const ClusterView> view, std::vector<ServerId> disks,
                          TimePoint start_time) {
    const Layout& layout = call_.layout();
    for (const ServerId id : std::span(layout.servers).subspan(layout.stripe_count)) {
      if (CanFinish() || !view->IsActing(id) || std::ranges::count(pending_servers_, id) == 0)
        continue;
      const bool is_unused = co_await call_.engine().absences.CheckDiskLacksFile(
          id, call_.file(), start_time, call_.deadline());
      if (!is_unused || view->FindServer(id)->deferred_loss) continue;
      std::erase(disks, id);
      if (!HasEnoughDomains(*view, disks)) co_return;
      std::erase(pending_servers_, id);
      if (CanFinish()) changed_.NotifyAll();
    }
  }

  bool HasEnoughDomains(const ClusterView& view, const std::vector<ServerId>& disks) const {
    return Placement(view, call_.layout()).CountDomains(disks) > view.settings.parity_count;
  }

  // The first attempt needs no task for each server, which would cost more than the rest of it.
  void SendQueries() {
    const std::vector<ServerId>& servers = call_.layout().servers;
    const SizeRequest request =
        MakeSizeRequest(call_, call_.known_size().truncate_revision, allows_provisional_);
    if (request.append) {
      for (std::size_t index = 0; index < servers.size(); ++index)
        queries_.Spawn(FetchReply(index, Status(), /*is_batched=*/false));
      return;
    }
    first_attempt_ = std::make_shared<SizeBatcher::Query>(SizeBatcher::Query{
        call_, {request, requests_leases_}, std::bind_front(&SizeRound::HandleFirstReply, this)});
    for (std::size_t index = 0; index < servers.size(); ++index) {
      ServerLink& link = first_requests_[index].emplace(call_, servers[index], "size query").link();
      call_.engine().size_batcher.Enqueue(first_attempt_, link, index);
    }
  }

  void HandleFirstReply(std::size_t server_index, const Result<SizeBatchReply::Entry>& entry) {
    if (!entry.ok() || !entry->size ||
        entry->size->truncate_revision < first_attempt_->entry.query.min_revision) {
      // Only a batch carries the watch, which a failed connection has lost.
      return queries_.Spawn(FetchReply(server_index, entry.status(), /*is_batched=*/!entry.ok()));
    }
    first_requests_[server_index].reset();
    const Status status = MergeSizeReply(call_, call_.layout().servers[server_index], *entry->size);
    RecordReply(server_index, status.ok() ? entry : status);
  }

  Task<> FetchReply(std::size_t server_index, Status status, bool is_batched) {
    if (!status.ok()) status = co_await first_requests_[server_index]->WaitForRetry(status);
    first_requests_[server_index].reset();
    if (!status.ok()) co_return RecordReply(server_index, status);
    const ServerId server = call_.layout().servers[server_index];
    const Result<SizeBatchReply::Entry> entry =
        co_await FetchCurrentSize(call_, server, allows_provisional_, is_batched);
    RecordReply(server_index, entry);
  }

  void RecordReply(std::size_t server_index, const Result<SizeBatchReply::Entry>& entry) {
    const ServerId server = call_.layout().servers[server_index];
    std::erase(pending_servers_, server);
    if (entry.ok()) {
      const std::optional<SizeReply>& reply = entry->size;
      ++reply_count_;
      if (entry->is_leased) ++lease_count_;
      reported_sizes_.AddReply(server, *reply);
      has_provisional_reply_ |= reply->is_provisional;
      min_revision_ = std::min(min_revision_, reply->truncate_revision);
      data_sizes_[server_index] = reply->data_size.value_or(kMaxFileSize);
      if (reply->is_damaged) damaged_server_ = server;
    } else if (entry.status().code() == EIO && spare_count_ > 0) {
      --spare_count_;
    } else if (error_.ok()) {
      error_ = entry.status();
    }
    if (CanFinish()) changed_.NotifyAll();
  }

  Call& call_;
  std::uint64_t sufficient_size_;
  bool allows_provisional_;
  bool requests_leases_;
  std::size_t lease_count_ = 0;
  bool has_provisional_reply_ = false;
  // A reply may lack the marks that the rebuild of a skipped shard has copied since.
  bool may_precede_rebuild_ = false;
  std::size_t reply_count_ = 0;
  std::vector<ServerId> pending_servers_;
  std::vector<std::uint64_t> data_sizes_;  // Upper bounds, in the order of the layout.
  std::size_t spare_count_;                // How many more servers may be missed.
  Revision min_revision_ = INT64_MAX;
  ServerId damaged_server_ = kNoServer;
  Status error_;
  ReportedSizes reported_sizes_;
  Condition changed_;
  std::vector<std::optional<ServerRequest>> first_requests_;  // In the order of the layout.
  std::shared_ptr<SizeBatcher::Query> first_attempt_;
  TaskScope queries_;
};

Status ValidateSize(std::uint64_t size) {
  if (size <= kMaxFileSize) return {};
  return MakeError(EFBIG, "size={} exceeds max_file_size={}", size, kMaxFileSize);
}

// Returns the revision of a committed truncate to `size` that began after this call did.
Task<Result<Revision>> CommitTruncate(Call& call, std::uint64_t size, std::uint32_t uid) {
  MetaClient& meta = call.engine().meta;
  const TruncateStateRequest query{call.file()};
  SF_CO_ASSIGN_OR_RETURN(const TruncateReply state, co_await meta.Call(query, call.deadline()));
  const Revision initial_revision = state.last_truncate.revision;
  TruncateRequest request{.file = call.file(),
                          .expected_revision = initial_revision,
                          .size = size,
                          .expected_fence_revision = state.fence_revision,
                          .lock_session = call.lock_session(),
                          .uid = uid};
  for (std::uint32_t write_hold_ms = 0;;) {
    SF_CO_RETURN_IF_ERROR(co_await FetchTruncateVersions(call, request, write_hold_ms));
    SF_CO_RETURN_IF_ERROR(call.CheckFence());
    request.call_time_ns = call.IssueFileTime();
    SF_CO_ASSIGN_OR_RETURN(const TruncateReply reply, co_await meta.Call(request, call.deadline()));
    const LastTruncate& last = reply.last_truncate;
    // Adopting another client's equal truncate lets thousands of ranks finish in two rounds.
    const bool is_adopted = last.size == size && last.previous_revision > initial_revision;
    if (reply.is_committed || is_adopted) co_return last.revision;
    request.expected_revision = last.revision;
    if (std::exchange(request.expected_fence_revision, reply.fence_revision) !=
        reply.fence_revision) {
      write_hold_ms = IncreaseWriteHold(write_hold_ms);
    }
  }
}

Task<Status> CheckTruncateNotLost(Call& call, Revision revision) {
  const CheckNotRestoredRequest request{revision};
  co_return (co_await call.engine().meta.Call(request, call.deadline())).status();
}

// Waits until `server` has applied the truncate of `revision` or a later one, and sets `is_found`
// in the first case. A restore of etcd can lose the truncate, so `revision` enters the known size
// only with a server's reply.
Task<Status> WaitForTruncate(Call& call, ServerId server, Revision revision, bool& is_found) {
  for (int lag_count = 0;; ++lag_count) {
    const SizeBatchRequest::Entry request{
        MakeSizeRequest(call, revision, /*allows_provisional=*/true)};
    SF_CO_ASSIGN_OR_RETURN(const SizeBatchReply::Entry entry,
                           co_await FetchSize(call, server, request, /*is_batched=*/false));
    const SizeReply& reply = *entry.size;
    is_found |= reply.truncate_revision == revision;
    if (reply.truncate_revision >= revision) co_return Status();
    SF_CO_RETURN_IF_ERROR(co_await CheckTruncateNotLost(call, revision));
    co_await SleepFor(call.loop(), ComputeBackoff(call.loop(), lag_count));
  }
}

// Returns whether one round has found the exact size. Sets `lease` if all servers have granted one.
Task<Result<bool>> RunLeaseRound(Call& call, LeasedSize& lease) {
  const TimePoint start_time = call.loop().Now();
  const std::int64_t sent_time_ns = GetLatestTime(call);
  auto is_recalled = call.engine().size_leases.TrackLeases(call.file());
  SizeRound round(call, kExactSize, /*allows_provisional=*/true, /*requests_leases=*/true);
  SF_CO_ASSIGN_OR_RETURN(const bool is_consistent, co_await round.Run());
  if (!is_consistent || !CoversLatestTime(call, sent_time_ns, start_time)) co_return false;
  if (!round.HasAllLeases()) co_return true;
  lease = {.size = call.known_size().size,
           .hole_size = call.hole_size(),
           .write_time_ns = call.write_time_ns(),
           .truncate_revision = call.known_size().truncate_revision,
           .client_time_ns = sent_time_ns,
           .expiry = start_time + kReadLeaseTerm,
           .is_recalled = std::move(is_recalled)};
  co_return true;
}

}  // namespace

Task<Result<KnownSize>> QuerySize(Call& call, std::uint64_t sufficient_size) {
  SF_CO_RETURN_IF_ERROR(co_await call.servers().LoadView(call.deadline()));
  for (bool allows_provisional = true; call.known_size().size < sufficient_size;) {
    SizeRound round(call, sufficient_size, allows_provisional);
    SF_CO_ASSIGN_OR_RETURN(const bool is_consistent, co_await round.Run());
    if (is_consistent) break;
    if (round.NeedsFinalReplies()) allows_provisional = false;
  }
  co_return call.known_size();
}

bool HasSizeLease(const Call& call) {
  const LeasedSize& lease = call.size_lease();
  return lease.IsCurrent(call.loop().Now()) && lease.size == call.known_size().size &&
         lease.truncate_revision == call.known_size().truncate_revision;
}

Task<Status> ApplyTruncates(Call& call, ServerId server, Revision revision) {
  call.known_size().Merge(revision, 0);
  const Result<SizeBatchReply::Entry> reply =
      co_await FetchCurrentSize(call, server, /*allows_provisional=*/true, /*is_batched=*/true);
  co_return reply.status();
}

Task<Result<std::uint64_t>> RunGetSize(Call& call, bool requests_lease) {
  SF_CO_RETURN_IF_ERROR(co_await call.servers().LoadView(call.deadline()));
  const LeasedSize& lease = call.size_lease();
  if (HasSizeLease(call) &&
      CoversLatestTime(call, lease.client_time_ns, lease.expiry - kReadLeaseTerm)) {
    co_return lease.size;
  }
  requests_lease = requests_lease && call.engine().size_leases.AreRecallsEnabled();
  for (;;) {
    const TimePoint start_time = call.loop().Now();
    const std::int64_t sent_time_ns = GetLatestTime(call);
    if (std::exchange(requests_lease, false)) {
      SF_CO_ASSIGN_OR_RETURN(const bool is_exact, co_await RunLeaseRound(call, call.size_lease()));
      if (!is_exact) continue;
    } else {
      SF_CO_RETURN_IF_ERROR(co_await QuerySize(call, kExactSize));
      if (!CoversLatestTime(call, sent_time_ns, start_time)) continue;
    }
    call.file_clock().RecordLoad(FileClock::kServers, start_time);
    co_return call.known_size().size;
  }
}

Task<Result<LeasedSize>> RunLeaseSize(Call& call) {
  SF_CO_RETURN_IF_ERROR(co_await call.servers().LoadView(call.deadline()));
  LeasedSize lease;
  SF_CO_RETURN_IF_ERROR(co_await RunLeaseRound(call, lease));
  if (!lease.IsCurrent(call.loop().Now())) co_return Status(EAGAIN, "the size is not leased");
  co_return lease;
}

Task<Result<AppendPosition>> RunGetEndPosition(Call& call) {
  for (std::uint64_t required_size = kMaxFileSize;;) {
    SF_CO_ASSIGN_OR_RETURN(const KnownSize known, co_await QuerySize(call, kExactSize));
    // Later buffered writes are concurrent with this call.
    required_size = std::min(required_size, std::exchange(call.buffered_end_offset(), 0));
    if (known.size >= required_size) co_return AppendPosition{known.size, known.truncate_revision};
    co_await SleepFor(call.loop(), kBufferedEndPollInterval);
  }
}

Task<Status> RunTruncate(Call& call, std::uint64_t size, std::uint32_t uid) {
  SF_CO_RETURN_IF_ERROR(ValidateSize(size));
  SF_CO_RETURN_IF_ERROR(co_await call.servers().LoadView(call.deadline()));
  SF_CO_ASSIGN_OR_RETURN(const Revision revision, co_await CommitTruncate(call, size, uid));
  bool is_found = false;
  TaskGroup updates(call.loop());
  for (const ServerId server : call.layout().servers) {
    updates.Spawn(WaitForTruncate(call, server, revision, is_found));
  }
  updates.Spawn(AnnounceTruncate(call, revision, size));
  SF_CO_RETURN_IF_ERROR(co_await updates.Wait());
  if (is_found) co_return Status();
  co_return co_await CheckTruncateNotLost(call, revision);
}

Task<Status> RunExtend(Call& call, std::uint64_t size) {
  SF_CO_RETURN_IF_ERROR(ValidateSize(size));
  if (size == 0) co_return Status();
  SF_CO_RETURN_IF_ERROR(co_await call.servers().LoadView(call.deadline()));
  SizeMark mark{.home = call.layout().servers[call.layout().GetStripeIndex(size - 1)], .end = size};
  SF_CO_ASSIGN_OR_RETURN(const VersionGrant grant,
                         co_await FetchVersion(call, mark.home, /*end_offset=*/0));
  SF_CO_RETURN_IF_ERROR(call.CheckFence());
  mark.version = grant.mark_version;
  SF_CO_RETURN_IF_ERROR(co_await WriteSizeMark(call, mark));
  co_return co_await call.write_time_check().LogAgainIfHidden(mark);
}

}  // namespace stripeflow::client
