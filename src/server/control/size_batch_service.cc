#include "server/control/size_batch_service.h"

#include "protocol/size_batch_messages.h"

namespace stripeflow {
namespace {

// It waits only for the index, so that no file delays the others.
Task<SizeBatchReply::Entry> QueryFile(const ServerContext& context, const SessionPtr& session,
                                      StreamId recall_stream_id, SizeBatchRequest::Entry entry) {
  const SizeRequest& query = entry.query;
  const SizeBatchReply::Entry refusal;
  if (query.append || !context.redundancy.IsCaughtUp() ||
      query.min_revision > context.events.applied_revision() ||
      context.changes.GetRevokedExpiry(query.file) > context.loop.Now()) {
    co_return refusal;
  }
  context.reported_times.RecordRequest(query);
  // The lookup follows the grant, so a mark that it misses finds the lease.
  const bool is_leased = entry.requests_lease && !context.redundancy.IsScanningAfterReturn() &&
                         context.size_leases.GrantLease(query.file, session, recall_stream_id);
  const Result<FileSummary> summary = co_await context.store.GetFileSummary(query.file);
  if (!summary.ok() || summary->state.is_deleted || !summary->state.damage_marks.empty() ||
      context.NeedsExistenceCheck(query.file, summary->state)) {
    co_return refusal;
  }
  const SizeReply reply = context.MakeSizeReply(query.file, *summary);
  if (!context.size_leases.CheckReply(query.file, reply)) co_return refusal;
  co_return SizeBatchReply::Entry{reply, is_leased};
}

Task<Result<SizeBatchReply>> QueryFiles(const ServerContext& context, SessionPtr session,
                                        StreamId recall_stream_id, SizeBatchRequest request) {
  SF_CO_RETURN_IF_ERROR(context.lease.Check());
  if (request.entries.size() > kMaxSizeBatchCount) {
    co_return MakeError(EINVAL, "entry_count={} exceeds {}", request.entries.size(),
                        kMaxSizeBatchCount);
  }
  std::vector<Task<SizeBatchReply::Entry>> queries;
  queries.reserve(request.entries.size());
  for (const auto& entry : request.entries)
    queries.push_back(QueryFile(context, session, recall_stream_id, entry));
  SizeBatchReply reply;
  reply.entries = co_await WhenAll(std::move(queries));
  co_return reply;
}

}  // namespace

void RegisterSizeBatchHandler(const ServerContext& context) {
  context.service.HandleCalls<SizeBatchRequest>(
      [&context](CallContext& call, SizeBatchRequest request) {
        return QueryFiles(context, call.session, /*recall_stream_id=*/0, std::move(request));
      });
  context.service.HandleCalls<RecallableSizeBatchRequest>(
      [&context](CallContext& call, RecallableSizeBatchRequest request) {
        return QueryFiles(context, call.session, request.recall_stream_id,
                          std::move(request.batch));
      });
}

}  // namespace stripeflow
