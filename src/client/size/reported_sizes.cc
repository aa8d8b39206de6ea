#include "client/size/reported_sizes.h"

#include <algorithm>

#include "client/connections/server_request.h"
#include "client/connections/server_selector.h"
#include "protocol/mark_messages.h"

namespace stripeflow::client {
namespace {

// Returns kNoServer if the remaining domains do not answer, and the file has so few that parity
// covers their loss. They may have the other copies of an acknowledged mark, so waiting would let a
// tolerated fault block the query.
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
  if (call.GetPlacement().CountDomains(disks) > 2 * call.GetParityCount()) {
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
    maximum_ = {};
    disk_maxima_.clear();
  }
  if (reply.size > maximum_.size) maximum_ = {server, reply.size};
  if (call_.servers().IsActing(server)) return;
  const Placement& placement = call_.GetPlacement();
  const auto same_domain =
      std::ranges::find(disk_maxima_, placement.GetDomain(server),
                        [&](const Report& report) { return placement.GetDomain(report.server); });
  if (same_domain != disk_maxima_.end()) {
    if (same_domain->size >= reply.size) return;
    disk_maxima_.erase(same_domain);
  }
  disk_maxima_.insert(
      std::ranges::upper_bound(disk_maxima_, reply.size, std::greater(), &Report::size),
      Report{server, reply.size});
  const std::size_t copy_count = call_.GetParityCount() + 1;
  if (disk_maxima_.size() >= copy_count) {
    disk_maxima_.resize(copy_count);
    call_.known_size().Merge(truncate_revision_, disk_maxima_.back().size);
  }
  if (disk_maxima_[0].size == maximum_.size) maximum_ = disk_maxima_[0];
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
  for (const Report& report : disk_maxima_) {
    if (report.size == source.size && !call_.servers().IsActing(report.server))
      holders.push_back(report.server);
  }
  ServerSelector selector(call_);
  ReplicateMarksRequest request;
  std::vector<ServerId> failed_targets;
  while (holders.size() <= call_.GetParityCount()) {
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
