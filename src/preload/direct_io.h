#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <cerrno>
#include <optional>
#include <span>

#include "preload/descriptor.h"

namespace stripeflow::preload {

// A call of the read or write family.
struct DataCall {
  int descriptor = -1;
  bool is_write = false;
  std::span<const iovec> buffers;
  std::optional<off_t> offset;  // Without it, the call uses and advances the file offset.
};

// Returns the sum of the buffer sizes, or SIZE_MAX if it overflows.
std::size_t GetTotalSize(std::span<const iovec> buffers);

// Tells the job about the failure of `call` in errno if the mount cannot, because it has died.
void ReportIfMountIsDead(const DataCall& call);

// Runs `call` by invoking `system_call`.
template <typename SystemCall>
ssize_t ExecuteDataCall(const DataCall& call, SystemCall system_call) {
  const std::optional<FileKey> key = IdentifyFile(call.descriptor, GetTotalSize(call.buffers));
  if (!key) return system_call();
  const ssize_t result = system_call();
  if (result < 0) ReportIfMountIsDead(call);
  return result;
}

}  // namespace stripeflow::preload
