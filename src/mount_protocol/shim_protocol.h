#pragma once

#include <sys/ioctl.h>

// The ioctls that the preload library makes on a descriptor of a mount.
namespace stripeflow {

// The result of kProbeIoctl. It changes whenever anything in this file changes incompatibly.
inline constexpr int kShimProtocolVersion = 0x53460002;

inline constexpr unsigned kIoctlType = 0xF5;
// Returns kShimProtocolVersion.
inline constexpr unsigned kProbeIoctl = _IO(kIoctlType, 0xA0);

}  // namespace stripeflow
