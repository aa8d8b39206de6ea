#pragma once

#include "meta_client/meta_client.h"

namespace stripeflow {

// Repeats `request` until the reply has the usage from a count that began after this call did.
Task<Result<QuotaReply>> FetchCurrentQuota(MetaClient& meta, GetQuotaRequest request,
                                           TimePoint deadline);

}  // namespace stripeflow
