#include "meta/membership/failure_domains.h"

#include <map>

#include "protocol/placement.h"

namespace stripeflow::meta {
namespace {

void WriteDomain(Operation& operation, ServerId id, const ServerDomain& domain) {
  operation.Write(kDomains.GetKey(id), domain);
  operation.Write(kMembershipKey, Marker());
}

// A host that has changed its name keeps its domain, so new servers must join that one.
std::string FindNameInForce(const ClusterView& view, const std::string& configured_name) {
  for (const ServerInfo& server : view.servers) {
    if (server.shard.is_retired) continue;
    if (server.domain.configured_name == configured_name) return server.domain.name;
  }
  return configured_name;
}

// Files that were created on one host lie within one domain once there is a second.
Task<Result<bool>> EndsSingleDomain(Operation& operation, const ClusterView& view,
                                    const std::string& name) {
  if (view.CountDomains() > 1) co_return false;
  operation.Watch(kMembershipKey, view.revision);
  const auto first = std::ranges::find_if(
      view.servers, [](const ServerInfo& server) { return !server.shard.is_retired; });
  if (first == view.servers.end() || first->domain.name == name) co_return false;
  SF_CO_ASSIGN_OR_RETURN(const auto next_file_id, co_await operation.Read<FileId>(kNextFileIdKey));
  co_return next_file_id.exists();
}

// A running server does not report that its host was renamed, so the first to restart does.
Task<Status> RenameHost(Operation& operation, ViewCache& views, const RegisterRequest& request,
                        const std::string& old_name) {
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views.GetCurrentView());
  for (const ServerInfo& peer : view->servers) {
    if (peer.id == request.server || peer.domain.configured_name != old_name) continue;
    SF_CO_ASSIGN_OR_RETURN(const auto record,
                           co_await operation.Read<ServerRecord>(kServers.GetKey(peer.id)));
    if (!record.value.lock_identity.starts_with(request.domain_boot_id)) continue;
    SF_CO_ASSIGN_OR_RETURN(auto domain,
                           co_await operation.Read<ServerDomain>(kDomains.GetKey(peer.id)));
    domain.value.configured_name = request.failure_domain;
    WriteDomain(operation, peer.id, domain.value);
  }
  co_return Status();
}

}  // namespace

Task<Status> RegisterDomain(Operation& operation, ViewCache& views, const RegisterRequest& request,
                            bool is_new) {
  if (request.failure_domain.empty()) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(auto stored,
                         co_await operation.Read<ServerDomain>(kDomains.GetKey(request.server)));
  ServerDomain& domain = stored.value;
  if (domain.configured_name == request.failure_domain) co_return Status();
  if (!request.domain_boot_id.empty() && !domain.name.empty()) {
    SF_CO_RETURN_IF_ERROR(co_await RenameHost(operation, views, request, domain.configured_name));
  }
  domain.configured_name = request.failure_domain;
  if (domain.name.empty()) {
    SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views.GetCurrentView());
    domain.name = FindNameInForce(*view, domain.configured_name);
    SF_CO_ASSIGN_OR_RETURN(const bool ends_single_domain,
                           co_await EndsSingleDomain(operation, *view, domain.name));
    // An older release has stored data without regard to domains.
    if (ends_single_domain || !is_new) operation.Write(kDomainChangeKey, Marker());
    if (is_new) domain.regrouped_revision = kCommitRevision;
  }
  WriteDomain(operation, request.server, domain);
  co_return Status();
}

Task<Result<EmptyReply>> UpdateDomain(ViewCache& views, Operation& operation,
                                      const UpdateDomainRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(auto stored,
                         co_await operation.Read<ServerDomain>(kDomains.GetKey(request.server)));
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views.GetCurrentView());
  // A retired shard regroups its data even if its server never registered a domain.
  const ServerInfo* server = view->FindServer(request.server);
  if (!stored.exists() && (server == nullptr || !server->shard.is_retired)) {
    co_return MakeError(ENXIO, "server={} has no domain", request.server);
  }
  if (request.regrouped_revision > view->domain_revision) {
    co_return MakeError(EINVAL, "regrouped_revision={} exceeds domain_revision={}",
                        request.regrouped_revision, view->domain_revision);
  }
  ServerDomain& domain = stored.value;
  if (NeedsDomainChange(*view, request.server) && CanChangeDomains(*view)) {
    operation.Watch(kMembershipKey, view->revision);
    operation.Write(kDomainChangeKey, Marker());
    domain.name = domain.configured_name;
  } else if (request.regrouped_revision > domain.regrouped_revision &&
             request.has_single_domain_file) {
    domain.regrouped_revision = request.regrouped_revision;
    operation.Write(kSingleDomainServers.GetKey(request.server), Marker());
  } else if (request.regrouped_revision >= domain.regrouped_revision &&
             !request.has_single_domain_file) {
    domain.regrouped_revision = request.regrouped_revision;
    operation.Delete(kSingleDomainServers.GetKey(request.server));
  } else {
    co_return EmptyReply();
  }
  WriteDomain(operation, request.server, domain);
  co_return EmptyReply();
}

Status AddDomains(const RangeResult& records, const RangeResult& change, ClusterView& view) {
  for (const KeyValue& marker : change.entries) view.domain_revision = marker.revision;
  std::map<ServerId, ServerDomain> domains;
  for (const KeyValue& entry : records.entries) {
    SF_ASSIGN_OR_RETURN(domains[static_cast<ServerId>(kDomains.ParseId(entry.key))],
                        DecodeValue<ServerDomain>(entry));
  }
  for (ServerInfo& server : view.servers) server.domain = domains[server.id];
  // A server without a name may be on any host, so until all have one, each disk is a domain.
  const auto lacks_name = [](const ServerInfo& server) {
    return server.domain.name.empty() && !server.shard.is_retired;
  };
  if (std::ranges::any_of(view.servers, lacks_name)) return {};
  std::map<std::string, DomainId> ids;
  for (ServerInfo& server : view.servers) {
    const std::string& name = server.domain.name;
    server.domain_id = name.empty() ? server.id : ids.try_emplace(name, server.id).first->second;
  }
  view.are_domains_protected =
      view.CountDomains() > 1 && std::ranges::none_of(view.servers, [&](const ServerInfo& server) {
        return server.domain.regrouped_revision < view.domain_revision;
      });
  return {};
}

}  // namespace stripeflow::meta
