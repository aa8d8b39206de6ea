#pragma once

#include "meta/key_value/operation.h"
#include "protocol/format_messages.h"

// The cluster's active format version. No process writes or sends anything of a later one.
namespace stripeflow::meta {

// For a new cluster, which starts with the latest version that this build supports.
void WriteInitialFormat(Operation& operation);
// EPROTONOSUPPORT unless `supported` contains the active version. `process` is for the message.
Task<Status> CheckFormatIsSupported(Operation& operation, FormatVersions supported,
                                    std::string process);

Task<Result<ActiveFormat>> GetActiveFormat(Operation& operation,
                                           const GetActiveFormatRequest& request);
Task<Result<EmptyReply>> ActivateFormat(Operation& operation, const ActivateFormatRequest& request);

}  // namespace stripeflow::meta
