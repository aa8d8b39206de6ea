#include "client/write/append_versions.h"

#include <algorithm>

#include "protocol/meta_append_messages.h"

namespace stripeflow::client {
namespace {

// A younger record is above each buffered write that has expired at its home.
constexpr Duration kMaxRecordAge = Duration(kBufferedWriteLifetime) / 2;

std::vector<HomeVersion> ListVersions(const GrantMap& grants) {
  std::vector<HomeVersion> versions;
  for (const auto& [home, grant] : grants) versions.push_back({home, grant.version});
  return versions;
}

}  // namespace

Task<Status> RecordAppendVersions(Call& call, const GrantMap& grants, TimePoint request_time) {
  std::map<ServerId, RecordedAppend>& records = call.recorded_appends();
  const auto is_recorded = [&](const auto& entry) {
    const auto& [home, grant] = entry;
    const RecordedAppend& record = records[home];
    return record.incarnation == GetIncarnation(grant.version) &&
           (!grant.buffered_end_offset || call.loop().Now() < record.request_time + kMaxRecordAge);
  };
  if (std::ranges::all_of(grants, is_recorded)) co_return Status();
  const RecordAppendVersionsRequest request{call.file(), ListVersions(grants)};
  SF_CO_RETURN_IF_ERROR(co_await call.engine().meta.Call(request, call.deadline()));
  for (const auto& [home, grant] : grants)
    records[home] = {GetIncarnation(grant.version), request_time};
  co_return Status();
}

Task<Result<bool>> MayHaveLaterAppend(Call& call, const GrantMap& grants) {
  const FindLaterAppendRequest request{call.file(), ListVersions(grants)};
  SF_CO_ASSIGN_OR_RETURN(const FindLaterAppendReply reply,
                         co_await call.engine().meta.Call(request, call.deadline()));
  co_return reply.may_exist;
}

}  // namespace stripeflow::client
