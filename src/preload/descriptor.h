#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

// Tells descriptors of Stripeflow mounts from all others. Only the negative answer is cached: if it
// is stale the call goes to the kernel, which is still correct. The positive answer comes from the
// kernel on every call, so it does not matter how a descriptor was opened, duplicated, inherited or
// replaced. Everything here is async-signal-safe and preserves errno.
namespace stripeflow::preload {

struct FileKey {
  std::uint64_t mount_key = 0;
  std::uint64_t file_id = 0;
  bool operator==(const FileKey&) const = default;
};

// Returns the file that `descriptor` refers to, if it is a regular file of a Stripeflow mount. A
// large `transfer_size` bypasses the cache.
std::optional<FileKey> IdentifyFile(int descriptor, std::size_t transfer_size);

bool IsMountDirectory(int descriptor);
// Whether `descriptor` refers to a regular file or a directory of such a mount.
bool IsOnMount(int descriptor);

// Drops the cached answer for a descriptor that was closed or replaced.
void ForgetDescriptor(int descriptor);

}  // namespace stripeflow::preload
