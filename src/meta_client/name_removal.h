#pragma once

#include <atomic>
#include <span>

#include "meta_client/meta_client.h"

namespace stripeflow {

// Removes up to RemoveFilesRequest::kMaxNameCount `names` of `directory` with few calls, and
// returns the outcome for each. An absent name counts as removed. `known_revision` starts at 0, and
// saves two calls if it is passed again.
Task<Result<std::vector<Status>>> RemoveNames(MetaClient& meta, FileId directory,
                                              std::span<const std::string> names,
                                              bool are_directories,
                                              std::atomic<Revision>& known_revision,
                                              TimePoint deadline);

}  // namespace stripeflow
