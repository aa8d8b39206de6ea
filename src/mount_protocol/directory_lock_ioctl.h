#pragma once

#include "mount_protocol/shim_protocol.h"

// The kernel sends no request for flock on a directory. These take its operation for an open
// directory, and apply among all mounts.
namespace stripeflow {

// Fails with EAGAIN on a conflict, or without LOCK_NB with EINTR if a signal is pending then. Any
// failure also releases the previous lock, as does the last close.
inline constexpr unsigned kLockDirectoryIoctl = _IOW(kIoctlType, 0xBC, int);
// Returns once the lock had no conflict, with LOCK_NB at the latest after the time that the release
// of a closed descriptor may take. It acquires nothing, and any signal ends it with EINTR.
inline constexpr unsigned kWaitForDirectoryLockIoctl = _IOW(kIoctlType, 0xBD, int);

}  // namespace stripeflow
