#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <cstdint>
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
  std::size_t size = 0;         // The sum over `buffers`, or 0 until that is known.
};

// Returns the TransferFlags for `call`, or nullopt if the kernel has to serve it: it appends, or it
// is invalid.
std::optional<std::uint32_t> GetTransferFlags(const DataCall& call);
// Whether the kernel would neither refuse nor shorten `call` at `offset`.
bool IsEligibleRange(const DataCall& call, off_t offset);

// Makes `call` with the C library, at `offset`, unless its descriptor no longer refers to `file`.
ssize_t RepeatThroughKernel(const DataCall& call, const FileKey& file, off_t offset);

// Advances the file offset atomically, so even an unknown other user of it gets a disjoint range.
// Returns the range's start, or -1.
off_t ReserveRange(const DataCall& call);
// Moves the file offset back after a short or failed call.
void ReturnUnusedRange(const DataCall& call, off_t offset, ssize_t result);
// RepeatThroughKernel, and then ReturnUnusedRange.
ssize_t RepeatReservedCall(const DataCall& call, const FileKey& file, off_t offset);

}  // namespace stripeflow::preload
