#pragma once

#include "meta/key_value/operation.h"
#include "meta/meta_service.h"

namespace stripeflow::meta {

Status ValidateSettings(const ClusterSettings& settings);

// Returns the stored settings. In an empty store it first writes them, with the format version and
// the root directory, or fails with ENOMEDIUM without `may_create`. EPROTONOSUPPORT for another
// format version, and EINVAL if `options` are invalid or contradict the stored settings.
Task<Result<ClusterSettings>> LoadOrCreateSettings(Operation& operation, EventLoop& loop,
                                                   const MetaServiceOptions& options,
                                                   bool may_create);

}  // namespace stripeflow::meta
