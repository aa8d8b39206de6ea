#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <cstdint>
#include <optional>
#include <span>

#include "preload/descriptor.h"

namespace stripeflow::preload {

// A call of the pread or pwrite family.
struct DataCall {
  int descriptor = -1;
  bool is_write = false;
  std::span<const iovec> buffers;
  off_t offset = 0;
  std::size_t size = 0;  // The sum over `buffers`, or 0 until that is known.
};

// Returns the TransferFlags for `call`, or nullopt if the kernel has to serve it: it appends, or it
// is invalid.
std::optional<std::uint32_t> GetTransferFlags(const DataCall& call);
// Whether the kernel would neither refuse nor shorten `call`, nor use the file offset for it.
bool IsEligibleRange(const DataCall& call);

// Makes the part of `call` after `transferred_size` with the C library, for as long as its
// descriptor refers to `file`. Returns the new transferred size. Preserves errno.
std::size_t FinishThroughKernel(const DataCall& call, const FileKey& file,
                                std::size_t transferred_size);

}  // namespace stripeflow::preload
