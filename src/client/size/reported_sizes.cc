#include "client/size/reported_sizes.h"

#include "client/connections/server_request.h"
#include "client/connections/server_selector.h"
#include "protocol/mark_messages.h"

namespace stripeflow::client {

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
  const std::vector<ServerId> excluded = call_.GetPlacement().ExpandToDomains({source.server});
  ServerSelector selector(call_);
  ReplicateMarksRequest request;
  while (true) {
    const ServerId target = ChooseServer(call_, selector.ListPreferred(excluded));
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
    if (reply.ok()) break;
    SF_CO_RETURN_IF_ERROR(selector.RecordFailure(target, reply.status()));
  }
  call_.known_size().Merge(revision, source.size);
  co_return true;
}

}  // namespace stripeflow::client
