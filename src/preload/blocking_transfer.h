#pragma once

#include "preload/caller_memory.h"
#include "preload/data_call.h"
#include "preload/size_limit.h"
#include "preload/window_read.h"

namespace stripeflow::preload {

// Runs `call` through a shared buffer and returns like the system call. Returns nullopt, with errno
// unchanged, if the kernel has to serve the call.
std::optional<ssize_t> TryTransfer(DataCall call, const FileKey& file);

// Runs `call` through a shared buffer if possible, and otherwise by invoking `system_call`.
template <typename SystemCall>
ssize_t ExecuteDataCall(DataCall call, SystemCall system_call) {
  const std::optional<FileKey> file = IdentifyFile(call.descriptor, call.size);
  if (!file) return system_call();
  if (call.size == 0) call.size = GetTotalSize(call.buffers);
  std::optional<ssize_t> transferred_size = TryWindowRead(call, *file);
  if (!transferred_size) transferred_size = TryTransfer(call, *file);
  if (transferred_size) return *transferred_size;
  const ssize_t result = system_call();
  return call.is_write ? CheckWriteResult(call.descriptor, call.size, result) : result;
}

}  // namespace stripeflow::preload
