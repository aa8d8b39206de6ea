#pragma once

#include <optional>

#include "base/bytes.h"
#include "fuse/inodes/kernel_inode.h"

// Finds out how the running kernel passes io_uring calls to FUSE, which its version does not tell.
// For that it reads a file in the hidden directory through a ring.
namespace stripeflow::mount {

struct RingBehavior {
  bool advances_offset = false;
  bool polls_first = false;  // A RingPoll::kAttempt precedes the call's requests.
};

// `open_flags` is 0 or O_DIRECT. Returns nullopt if this process cannot use io_uring. It waits for
// ServeProbeRequest.
std::optional<RingBehavior> ProbeRingBehavior(const KernelConnection& connection, int open_flags);

// Answers `request` from the FUSE device `descriptor` and returns true, if it is for that file.
bool ServeProbeRequest(int descriptor, ByteView request);

}  // namespace stripeflow::mount
