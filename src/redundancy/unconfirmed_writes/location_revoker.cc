#include "redundancy/unconfirmed_writes/location_revoker.h"

#include "base/scope_exit.h"
#include "protocol/lost_domains.h"
#include "protocol/placement.h"
#include "redundancy/reconciler/fragment_window.h"
#include "redundancy/reconciler/window_plan.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {

std::vector<ServerId> ListOwnServers(const FragmentEntry& entry) {
  if (entry.state != FragmentState::kRemote) return {entry.fragment.home};
  return {entry.fragment.home, entry.delegate};
}

LocationRevoker::LocationRevoker(RedundancyContext& context, DamageMarker& marker)
    : context_(context), marker_(marker) {
  context.HandleCalls(*this, &LocationRevoker::HandleProbe);
}

Task<Status> LocationRevoker::Revoke(FileId file, const Layout& layout,
                                     const FragmentEntry& entry) {
  const FragmentKey key = entry.fragment.GetKey();
  SF_CO_RETURN_IF_ERROR(context_.CheckNotRevoking(file, key));
  context_.revoking_fragments.emplace(file, key);
  const ScopeExit end_revocation([&] { context_.revoking_fragments.erase({file, key}); });
  co_await context_.store.WaitForPendingAppends();
  const ClusterView view = context_.peers.view();
  SF_CO_ASSIGN_OR_RETURN(std::vector<ServerId> lacking_servers,
                         co_await ProbeServerSet(file, layout, entry));
  // The home's rolled-back disk may list a freed fragment, so its own loss does not count.
  const auto may_hide_group = [&] {
    return CountLostDomains(
               view, layout,
               Placement(view, layout).ExcludeDomains(lacking_servers, ListOwnServers(entry))) >=
           context_.settings.parity_count;
  };
  const bool is_damaged = may_hide_group();
  for (const ServerId server : layout.servers) {
    const ServerInfo* info = view.FindServer(server);
    const bool is_absent = info != nullptr && info->HasAbsentDisk();
    if (is_absent) lacking_servers.push_back(server);
    if ((is_absent && may_hide_group()) ||
        view.IsActing(server) != context_.peers.view().IsActing(server)) {
      co_return MakeError(kRetryError, "the disk of server={} is absent", server);
    }
  }
  // A dead fragment's group may have been freed rather than lost, and no read needs its bytes.
  SF_CO_ASSIGN_OR_RETURN(const bool is_live, co_await IsFragmentLive(context_.store, file, key));
  if (is_damaged && is_live) {
    std::vector<ServerId> peers(1, entry.delegate);
    SF_CO_RETURN_IF_ERROR(
        co_await marker_.MarkFile(file, layout, key.version + 1, std::move(peers)));
  }
  SF_CO_ASSIGN_OR_RETURN(const auto current, co_await context_.store.GetFragment(file, key));
  if (!current || current->entry.state != FragmentState::kRemote ||
      current->entry.delegate != entry.delegate) {
    co_return Status();
  }
  const Record revocation = FreeFragment{file, key};
  co_return co_await AppendRecord(context_, revocation);
}

Task<Result<std::vector<ServerId>>> LocationRevoker::ProbeServerSet(FileId file,
                                                                    const Layout& layout,
                                                                    const FragmentEntry& entry) {
  ProbeRequest request{file,
                       entry.fragment.GetKey(),
                       {.server = entry.delegate},
                       {context_.server_id(), context_.options.incarnation}};
  std::vector<ServerId> lossy_servers;
  const auto probe_server = [&](ServerId server) -> Task<Status> {
    SF_CO_ASSIGN_OR_RETURN(const ProbeReply reply,
                           co_await context_.peers.Call(server, request, kIndexCallTimeout));
    if (reply.has_copy) {
      co_return MakeError(EEXIST, "server={} has the fragment or its parity", server);
    }
    if (server == entry.delegate) request.delegate.incarnation = reply.incarnation;
    if (reply.has_lost_records) lossy_servers.push_back(server);
    co_return Status();
  };
  SF_CO_RETURN_IF_ERROR(co_await probe_server(entry.delegate));
  const auto probe_index = [&](std::size_t index) { return probe_server(layout.servers[index]); };
  SF_CO_RETURN_IF_ERROR(
      co_await TryForEach(layout.servers.size(), layout.servers.size(), probe_index));
  co_return lossy_servers;
}

Task<Result<ProbeReply>> LocationRevoker::HandleProbe(ProbeRequest request) {
  Store& store = context_.store;
  context_.peers.RaiseFence(request.delegate);
  co_await store.WaitForPendingAppends();
  SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await store.GetFragment(request.file, request.key));
  SF_CO_ASSIGN_OR_RETURN(const auto groups, co_await FindGroups(store, request.file, request.key));
  // After the lookups: a later incarnation fences this server before it has anything freed here.
  SF_CO_RETURN_IF_ERROR(context_.peers.CheckFence(request.requester));
  const bool has_data = stored && stored->entry.state == FragmentState::kStored;
  co_return ProbeReply{context_.options.incarnation, context_.HasLostRecordsOf(request.file),
                       has_data || !groups.empty(), std::ranges::any_of(groups, IsPlaceholder)};
}

}  // namespace stripeflow
