#pragma once

#include "client/engine.h"
#include "meta/quota/usage_counter.h"
#include "meta_client/meta_client.h"

namespace stripeflow::meta {

// Stores the limits of users and groups, and reports them with their usage.
class QuotaManager {
 public:
  // The size queries get their cluster view from the service at `own_address`.
  QuotaManager(OperationRunner& runner, Network& network, const Credentials& credentials,
               const std::string& own_address);

  Task<Result<QuotaReply>> Get(GetQuotaRequest request);
  static Task<Result<EmptyReply>> Set(Operation& operation, const SetQuotaRequest& request);

 private:
  using LimitTable = std::map<QuotaOwner, QuotaAmount>;

  // Returns the stored limits of the owners in `request`, and the default ones.
  Task<Result<LimitTable>> ReadLimits(const GetQuotaRequest& request);
  // Returns the quotas of the owners in `request`, with the usage from the last counts.
  std::vector<OwnerQuota> ListQuotas(const GetQuotaRequest& request,
                                     const LimitTable& limits) const;
  Task<Result<std::uint64_t>> QuerySize(const UsageCounter::Record& file);
  Task<Result<std::vector<TimePoint>>> QueryChanges(
      ServerId server, const std::vector<const UsageCounter::Record*>& files);

  OperationRunner& runner_;
  MetaClient meta_;
  ClientEngine engine_;
  UsageCounter counter_;
};

}  // namespace stripeflow::meta
