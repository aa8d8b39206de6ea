#pragma once

#include "meta/key_value/operation.h"
#include "protocol/log_position_messages.h"

namespace stripeflow::meta {

Task<Result<PublishPositionReply>> PublishPosition(OperationRunner& runner,
                                                   PublishPositionRequest request);

// For a registration: returns the server's progress with the highest published position. It deletes
// the entry of kLogPositions, which fences delayed requests, so the caller must store the result.
Task<Result<Stored<ServerProgress>>> TakePublishedProgress(Operation& operation, ServerId server);

}  // namespace stripeflow::meta
