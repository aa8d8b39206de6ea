#pragma once

#include "meta/key_value/operation.h"
#include "meta/namespace/write_intents.h"
#include "protocol/extended_attribute_messages.h"

// The ACLs are part of a file's record, because permission checks need them. The user attributes
// have a key of their own, which no lookup reads.
namespace stripeflow::meta {

Task<Result<ExtendedAttributesReply>> GetExtendedAttributes(
    Operation& operation, const GetExtendedAttributesRequest& request);
// `generation` is that of the last restore.
Task<Result<FileInfo>> SetExtendedAttribute(Operation& operation,
                                            const SetExtendedAttributeRequest& request,
                                            const Clock& clock, SpaceLimiter& space,
                                            std::uint64_t generation);
// Returns EIO if `file` has kFailedWriteAttributeName, and otherwise as CheckWriteIntents.
Task<Status> CheckNoFailedWrite(Operation& operation, const FileInfo& file, WriterProbes& probes);
// Removes that attribute and the write intents. The caller must write the record of `file`.
Task<Status> ClearFailedWrite(Operation& operation, FileInfo& file);
// Replaces those of `copy`, whose record the caller must write.
Task<Status> CopyExtendedAttributes(Operation& operation, const FileInfo& original, FileInfo& copy);

}  // namespace stripeflow::meta
