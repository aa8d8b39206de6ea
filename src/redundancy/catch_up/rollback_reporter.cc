#include "redundancy/catch_up/rollback_reporter.h"

#include <spdlog/spdlog.h>

#include "protocol/format_messages.h"

namespace stripeflow {

RollbackReporter::RollbackReporter(RedundancyContext& context) : context_(context) {
  context.HandleCalls(*this, &RollbackReporter::HandleCheckLogEnd);
  // The reply describes no record, so it need not wait for a publication.
  context.service.HandleCalls<GetRollbackRequest>(
      [this](CallContext&, GetRollbackRequest) { return HandleGetRollback(); });
  for (const ServerId peer : context.peers.ListIds()) {
    if (const LogPosition position = context.store.GetPeerPosition(peer); position != 0)
      initial_positions_[peer] = position;
  }
}

Task<Status> RollbackReporter::CheckLogEnd(ServerId peer, LogPosition log_end) {
  // The catch-up has found the rollback itself, and then skips no peer that it needs.
  if (context_.repair.has_lost_records() || !context_.peers.Contains(peer)) co_return Status();
  const GetActiveFormatRequest format_request;
  SF_CO_ASSIGN_OR_RETURN(
      const ActiveFormat format,
      co_await context_.meta.Call(format_request, context_.loop.Now() + kMetaCallTimeout));
  if (format.version < kRollbackFormatVersion) co_return Status();
  const CheckLogEndRequest request{{context_.server_id(), log_end}};
  SF_CO_ASSIGN_OR_RETURN(const RollbackReply reply,
                         co_await context_.peers.Call(peer, request, kIndexCallTimeout));
  if (reply.is_rolled_back) ReportRollback(peer);
  co_return Status();
}

void RollbackReporter::ReportRollback(ServerId peer) {
  if (std::exchange(is_rolled_back_, true)) return;
  spdlog::error(
      "the disk of server={} was rolled back at a crash, which server={} shows only now. Writes "
      "from just before that crash may be lost, or reads may have missed them",
      context_.server_id(), peer);
}

Task<Result<RollbackReply>> RollbackReporter::HandleCheckLogEnd(CheckLogEndRequest request) {
  const ServerPosition& log_end = request.log_end;
  const auto follows_log_end = [&log_end](LogPosition position) {
    return position > log_end.position &&
           GetIncarnation(position) == GetIncarnation(log_end.position);
  };
  const auto initial = initial_positions_.find(log_end.server);
  co_return RollbackReply{
      follows_log_end(context_.store.GetPeerPosition(log_end.server)) ||
      (initial != initial_positions_.end() && follows_log_end(initial->second))};
}

Task<Result<RollbackReply>> RollbackReporter::HandleGetRollback() const {
  co_return RollbackReply{is_rolled_back_};
}

}  // namespace stripeflow
