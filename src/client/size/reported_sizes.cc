#include "client/size/reported_sizes.h"

#include "client/connections/server_request.h"
#include "client/connections/server_selector.h"
#include "protocol/mark_messages.h"

namespace stripeflow::client {
namespace {

// Returns kNoServer if the file has only one other domain, and that does not answer. It may have
// the second copy of an acknowledged mark, so waiting would let a single fault block the query.
Task<Result<ServerId>> ChooseTarget(Call& call, ServerSelector& selector,
                                    std::vector<ServerId> excluded,
                                    const std::vector<ServerId>& failed_targets) {
  const std::vector<ServerId> preferred = selector.ListPreferred(excluded);
  if (!preferred.empty()) co_return ChooseServer(call, preferred);
  std::vector<ServerId> disks = call.layout().servers;
  std::erase_if(disks, [&](ServerId id) {
    const ServerInfo* server = call.engine().meta.cached_view()->FindServer(id);
    return server == nullptr || server->shard.is_rebuilt;
  });
  if (call.GetPlacement().CountDomains(disks) > 2) {
    co_return co_await selector.ChooseFallback(std::move(excluded));
  }
  disks = ExcludeServers(ExcludeServers(std::move(disks), std::move(excluded)), failed_targets);
  std::erase_if(disks, [&](ServerId id) {
    return call.servers().IsActing(id) || !call.servers().GetLink(id).CheckResponsive();
  });
  co_return ChooseServer(call, disks);
}

}  // namespace

void ReportedSizes::AddReply(ServerId server, const SizeReply& reply) {
  if (reply.truncate_revision < truncate_revision_) return;
  if (std::exchange(truncate_revision_, reply.truncate_revision) != reply.truncate_revision) {
    maximum_ = disk_maximum_ = {};
  }
  if (reply.size > maximum_.size) maximum_ = {server, reply.size};
  if (call_.servers().IsActing(server)) return;
  const Placement& placement = call_.GetPlacement();
  if (disk_maximum_.size != 0 &&
      placement.GetDomain(server) != placement.GetDomain(disk_maximum_.server)) {
    call_.known_size().Merge(truncate_revision_, std::min(reply.size, disk_maximum_.size));
  }
  if (reply.size > disk_maximum_.size) disk_maximum_ = {server, reply.size};
  if (disk_maximum_.size == maximum_.size) maximum_ = disk_maximum_;
}

std::uint64_t ReportedSizes::GetMaximum() const {
  return truncate_revision_ == call_.known_size().truncate_revision ? maximum_.size : 0;
}

Task<Result<bool>> ReportedSizes::ReplicateMaximum() {
  const Revision revision = truncate_revision_;
  const Report source = maximum_;
  const Placement placement = call_.GetPlacement();
  // An acting owner has the marks from an unknown disk.
  std::vector<ServerId> holders;
  if (!call_.servers().IsActing(source.server)) holders.push_back(source.server);
  ServerSelector selector(call_);
  ReplicateMarksRequest request;
  std::vector<ServerId> failed_targets;
  while (holders.size() < 2) {
    SF_CO_ASSIGN_OR_RETURN(
        const ServerId target,
        co_await ChooseTarget(call_, selector, placement.ExpandToDomains(holders), failed_targets));
    if (target == kNoServer) break;
    if (request.files.empty()) {
      FailoverWatch watch = selector.MakeWatch(source.server);
      const GetMarksRequest query{call_.file()};
      Result<FileMarks> marks = co_await watch.Run(
          CallServer(call_, source.server, "size marks", query, RetryPolicy::kOnlyBusy));
      if (!marks.ok()) {
        SF_CO_RETURN_IF_ERROR(selector.RecordFailure(source.server, marks.status()));
        co_return false;
      }
      request.files.push_back(std::move(*marks));
    }
    FailoverWatch watch = selector.MakeWatch(target);
    const Result<EmptyReply> reply = co_await watch.Run(
        CallServer(call_, target, "copy of size marks", request, RetryPolicy::kOnlyBusy));
    (reply.ok() ? holders : failed_targets).push_back(target);
    if (!reply.ok()) SF_CO_RETURN_IF_ERROR(selector.RecordFailure(target, reply.status()));
  }
  call_.known_size().Merge(revision, source.size);
  co_return true;
}

}  // namespace stripeflow::client
