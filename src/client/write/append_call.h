#pragma once

#include "client/call.h"

namespace stripeflow::client {

// Takes the write's versions first, and then checks that `position` is still free. A write or a
// truncate with a later version is ordered after the append. Of those with an earlier one,
//  - a truncate has committed, which is a conflict, or is made to take new versions;
//  - a write is visible, which is a conflict, or learns of the append and repeats the common bytes.
Task<Result<AppendOutcome>> RunAppend(Call& call, AppendPosition position, ByteView data,
                                      Function<Status()> check_locks);

}  // namespace stripeflow::client
