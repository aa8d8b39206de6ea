#include "server/membership/short_lease.h"

#include <set>

#include "protocol/cluster_domains.h"

namespace stripeflow {
namespace {

// Outlasts an etcd election, or a heartbeat that has to fail over from a paused service.
constexpr Duration kMinDefaultTimeout = 3 * kHeartbeatInterval;
// With one guarantor, its loss during an outage of etcd would stop the server (I25).
constexpr std::size_t kMinGuarantorCount = 2;
constexpr Duration kRetryDelay = kHeartbeatInterval / 4;

Duration GetFailoverTimeout(const ServerOptions& options, const ClusterSettings& settings) {
  if (options.failover_timeout != Duration::zero()) return options.failover_timeout;
  return std::max(kMinDefaultTimeout, settings.GetLeaseDuration() * 3 / 10);
}

}  // namespace

ShortLease::ShortLease(MetaClient& meta, Network& network, Membership& membership,
                       const ServerOptions& options, Incarnation incarnation)
    : meta_(meta),
      loop_(meta.loop()),
      membership_(membership),
      self_{options.server_id, incarnation},
      host_server_(options.IsActing() ? options.acting_owner : options.server_id),
      timeout_(std::chrono::floor<std::chrono::milliseconds>(
          GetFailoverTimeout(options, membership.view().settings))),
      channels_(loop_, network, {.secret = options.cluster_key}, kMaxGuarantorCount),
      view_changed_(loop_) {
  if (2 * timeout_ > membership.view().settings.GetLeaseDuration()) return;
  tasks_.Spawn(KeepGuarantorsCurrent());
  tasks_.Spawn(KeepGuarantees());
}

void ShortLease::NoteViewChange() {
  channels_.Update(membership_.view());
  view_changed_.NotifyAll();
}

Task<> ShortLease::KeepGuarantorsCurrent() {
  SetGuarantorsRequest request{.holder = self_,
                               .failover_timeout_ms = static_cast<std::uint32_t>(timeout_ / 1ms)};
  while (true) {
    while (ChooseGuarantors() == request.guarantors) co_await view_changed_.Wait();
    request.guarantors = ChooseGuarantors();
    ++request.sequence;
    sets_.push_back(request.guarantors);
    UpdateLease();
    while (true) {
      const Result<EmptyReply> reply = co_await meta_.Call(
          request, loop_.Now() + membership_.view().settings.GetLeaseDuration());
      if (reply.ok()) break;
      co_await SleepFor(loop_, kHeartbeatInterval);
    }
    // The previous set may have ended the lease. Only a later renewal brings the view with that.
    const Status status = co_await membership_.RenewLease();
    if (!status.ok()) co_return;
    sets_.erase(sets_.begin());
    UpdateLease();
    co_await SleepFor(loop_, kHeartbeatInterval);
  }
}

// The next live disks by id, each in a failure domain of its own. A failover waits for them, so
// they are in the same or a linked pool.
ShortLease::GuarantorSet ShortLease::ChooseGuarantors() const {
  const ClusterView& view = membership_.view();
  if (!view.has_failover) return {};
  const ClusterDomains domains(view);
  std::set<DomainId> used_domains = {domains.GetDomain(host_server_)};
  const std::size_t first_index =
      std::ranges::upper_bound(view.servers, host_server_, {}, &ServerInfo::id) -
      view.servers.begin();
  GuarantorSet guarantors;
  for (std::size_t step = 0; step < view.servers.size(); ++step) {
    const ServerInfo& peer = view.servers[(first_index + step) % view.servers.size()];
    if (peer.id == self_.server || !peer.HasLiveDisk() || !view.MayShareFile(host_server_, peer.id))
      continue;
    if (!used_domains.insert(domains.GetDomain(peer.id)).second) continue;
    guarantors.push_back({peer.id, peer.incarnation});
    if (guarantors.size() == kMaxGuarantorCount) break;
  }
  if (guarantors.size() < kMinGuarantorCount) guarantors.clear();
  return guarantors;
}

Task<> ShortLease::KeepGuarantees() {
  const Lease& lease = membership_.lease();
  while (true) {
    const TimePoint now = loop_.Now();
    if (lease.GetValidityEnd() < std::min(now + timeout_ / 2, lease.expiry()) &&
        now < lease.expiry()) {
      std::set<ServerIncarnation> guarantors;
      for (const GuarantorSet& set : sets_) guarantors.insert(set.begin(), set.end());
      for (const ServerIncarnation guarantor : guarantors)
        tasks_.Spawn(RequestGuarantee(guarantor));
    }
    co_await SleepFor(loop_, kRetryDelay);
  }
}

Task<> ShortLease::RequestGuarantee(ServerIncarnation guarantor) {
  const ServerInfo* peer = membership_.view().FindServer(guarantor.server);
  if (peer == nullptr) co_return;
  const std::shared_ptr<Channel> channel = channels_.GetChannel(*peer);
  const GuaranteeRequest request{self_, guarantor, static_cast<std::uint32_t>(timeout_ / 1ms)};
  const TimePoint expiry = loop_.Now() + timeout_;
  const Result<EmptyReply> reply = co_await channel->Call(request, expiry);
  if (reply.status().code() == ETIMEDOUT) channel->Disconnect("no reply");
  if (!reply.ok()) co_return;
  std::erase_if(guarantee_expiries_, [&](const auto& entry) { return entry.second < loop_.Now(); });
  TimePoint& stored_expiry = guarantee_expiries_.try_emplace(guarantor, expiry).first->second;
  stored_expiry = std::max(stored_expiry, expiry);
  UpdateLease();
}

void ShortLease::UpdateLease() {
  TimePoint expiry = TimePoint::max();
  for (const GuarantorSet& set : sets_) {
    if (set.empty()) continue;
    TimePoint set_expiry = TimePoint::min();
    for (const auto& [guarantor, guarantee_expiry] : guarantee_expiries_) {
      if (std::ranges::count(set, guarantor) != 0)
        set_expiry = std::max(set_expiry, guarantee_expiry);
    }
    expiry = std::min(expiry, set_expiry);
  }
  membership_.lease().SetGuarantee(membership_.view().settings.GetLeaseDuration() - timeout_,
                                   expiry);
}

}  // namespace stripeflow
