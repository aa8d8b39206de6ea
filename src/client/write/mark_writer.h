#pragma once

#include "client/call.h"

namespace stripeflow::client {

// Makes `mark` durable at its home and, with parity, at one more responsive server. A slow home is
// replaced by another server. The same servers get `other_marks`.
Task<Status> WriteSizeMark(Call& call, SizeMark mark, std::vector<SizeMark> other_marks = {});

// Makes `marks` of a file with parity durable at two servers. It gives up if the first is slow or
// down.
// Returns the two servers that have the marks.
Task<Result<std::set<ServerId>>> TryWriteSizeMarks(Call& call, std::vector<SizeMark> marks);

}  // namespace stripeflow::client
