#pragma once

#include <sys/ioctl.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "mount_protocol/shim_protocol.h"

// What users without the cluster key can ask of a mount.
namespace stripeflow {

// For a regular file its layout. For a directory the choice for new files, where 0 is the default.
struct StripingMessage {
  std::uint32_t stripe_size = 0;
  std::uint32_t stripe_count = 0;
};

struct WriteBehindMessage {
  std::uint32_t is_enabled = 0;
};

// Only root may ask for another user, or for a group that it is not in. A limit of 0 is unlimited.
struct QuotaMessage {
  std::uint32_t id = 0;
  std::uint32_t skips_unlimited = 0;  // If not 0, the usage of an owner without limits is left 0.
  std::uint64_t byte_count = 0;
  std::uint64_t byte_limit = 0;
  std::uint64_t file_count = 0;
  std::uint64_t file_limit = 0;
};

inline constexpr unsigned kGetStripingIoctl = _IOR(kIoctlType, 0xB0, StripingMessage);
inline constexpr unsigned kSetStripingIoctl = _IOW(kIoctlType, 0xB1, StripingMessage);
inline constexpr unsigned kGetUserQuotaIoctl = _IOWR(kIoctlType, 0xB2, QuotaMessage);
inline constexpr unsigned kGetWriteBehindIoctl = _IOR(kIoctlType, 0xB3, WriteBehindMessage);
inline constexpr unsigned kSetWriteBehindIoctl = _IOW(kIoctlType, 0xB4, WriteBehindMessage);
inline constexpr unsigned kGetGroupQuotaIoctl = _IOWR(kIoctlType, 0xB7, QuotaMessage);

// Opens `path` and sends `command`. `action` is for the error message, as in "cannot <action>
// path".
Status CallMountIoctl(const std::string& path, unsigned command, void* message,
                      std::string_view action);

}  // namespace stripeflow
