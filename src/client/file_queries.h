#pragma once

#include <vector>

#include "client/call.h"

// The calls of protocol/query_messages.h. ClientEngine describes them.
namespace stripeflow::client {

// Returns an upper bound of the time of a change, from a reply that has arrived by `now`.
TimePoint GetChangeTime(TimePoint now, std::uint64_t idle_time_us);

Task<Result<std::vector<FileChange>>> RunGetChanges(Call& call, ServerId server,
                                                    std::vector<FileId> files);
Task<Result<std::optional<std::uint64_t>>> RunSeek(Call& call, SeekQuery query);

// Returns the end of the data on the homes that have lost none, or `min_end` if that is larger.
Task<Result<std::uint64_t>> FindStoredEnd(Call& call, std::uint64_t min_end);

}  // namespace stripeflow::client
