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

// Opens the directory at `path` for ioctls, if it is on a Stripeflow mount and readable. Otherwise
// it returns -1 and may change errno. The lowest unused descriptor stays unused.
int OpenMountDirectory(int base, const char* path);

// Whether only the calling thread is known to use the file offset of `descriptor`, which is on a
// mount. The kernel locks that offset during a call and this library cannot, so a writer that was
// killed would leave a gap before the next writer's data.
bool IsOffsetPrivate(int descriptor);
void RecordSharedOffset(int descriptor);
// Call it before any descriptor is sent over a socket.
void RenounceOffset(int descriptor);

// Drops the cached answers for a descriptor that was closed or replaced.
void ForgetDescriptor(int descriptor);

}  // namespace stripeflow::preload
