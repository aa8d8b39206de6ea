#include "meta_client/quota_query.h"

namespace stripeflow {

Task<Result<QuotaReply>> FetchCurrentQuota(MetaClient& meta, GetQuotaRequest request,
                                           TimePoint deadline) {
  const TimePoint start_time = meta.loop().Now();
  while (true) {
    // The service waits for its count before it replies.
    request.max_age_ms = (meta.loop().Now() - start_time) / 1ms;
    Result<QuotaReply> reply = co_await meta.Call(request, deadline);
    if (!reply.ok() || reply->is_current) co_return reply;
  }
}

}  // namespace stripeflow
