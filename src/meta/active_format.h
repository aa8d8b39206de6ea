#pragma once

#include "meta/key_value/operation.h"
#include "protocol/format_messages.h"

// The cluster's active format version. No process writes or sends anything of a later one.
namespace stripeflow::meta {

inline constexpr const char* kActiveFormatKey =
    "/stripeflow/active_format_version";  // ActiveFormat.

// For a new cluster, which starts with the latest version that this build supports.
void WriteInitialFormat(Operation& operation);
// EPROTONOSUPPORT unless `supported` contains the active version. `process` is for the message.
Task<Status> CheckFormatIsSupported(Operation& operation, FormatVersions supported,
                                    std::string process);
// EPROTONOSUPPORT while the active version is below `version`.
Task<Status> CheckFormatIsActive(Operation& operation, std::uint32_t version);

Task<Result<ActiveFormat>> GetActiveFormat(Operation& operation,
                                           const GetActiveFormatRequest& request);
Task<Result<EmptyReply>> ActivateFormat(Operation& operation, const ActivateFormatRequest& request);

}  // namespace stripeflow::meta
