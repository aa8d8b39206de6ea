#pragma once

#include <vector>

#include "client/call.h"

// The calls of protocol/query_messages.h. ClientEngine describes them.
namespace stripeflow::client {

Task<Result<std::vector<TimePoint>>> RunGetChangeTimes(Call& call, ServerId server,
                                                       std::vector<FileId> files);
Task<Result<std::optional<std::uint64_t>>> RunSeek(Call& call, SeekQuery query);

}  // namespace stripeflow::client
