#pragma once

#include <map>

#include "protocol/confirmation_messages.h"
#include "redundancy/context.h"

namespace stripeflow {

// The first version that this process has learned from each home. No earlier process or disk of
// this server can have held a group with a later fragment, even if its loss went undetected.
class StartVersions {
 public:
  explicit StartVersions(RedundancyContext& context);

  // Whether this process is known to have registered before the version of `key` was issued.
  bool IsIssuedAfterStart(const FragmentKey& key) const;

 private:
  Task<Result<LastVersionReply>> HandleLastVersion(LastVersionRequest request);
  Task<> FetchVersionsPeriodically();
  Task<> FetchVersion(ServerId home);

  RedundancyContext& context_;
  std::map<ServerId, Version> versions_;
  TaskScope tasks_;
};

}  // namespace stripeflow
