#pragma once

#include <optional>

#include "store/store.h"

namespace stripeflow {

// Covers the superblock, the log and the index.
inline constexpr std::uint32_t kDiskFormatVersion = 5;
// Later versions only add keys and optional fields, so they read version 1 as it is.
inline constexpr std::uint32_t kMinDiskFormatVersion = 1;
// The first blocks of the disk each hold a copy. They are written alternately.
inline constexpr std::size_t kSuperblockCopyCount = 2;

struct Superblock {
  // Counts the updates, from 1.
  std::uint64_t sequence = 0;
  StoreIdentity identity;
  // Random and never disclosed, so that user data cannot pass as a batch header.
  std::uint64_t log_id = 0;
  std::uint32_t segment_size = 0;
  Incarnation incarnation = 0;
  // Lower bounds of what the log and the index hold. Falling short of them is damage.
  LogPosition flushed_position = 0;
  LogPosition checkpoint_position = 0;
  bool is_closed_cleanly = false;
  SF_FIELDS(sequence, identity, log_id, segment_size, incarnation, flushed_position,
            checkpoint_position, is_closed_cleanly)
};

constexpr std::uint64_t GetSuperblockOffset(std::uint64_t sequence) {
  return (sequence - 1) % kSuperblockCopyCount * kBlockSize;
}

// Fills `block`, which has kBlockSize bytes.
void EncodeSuperblock(const Superblock& superblock, MutableByteView block);

// Returns the latest intact copy in `blocks`, or nullopt if the disk was never formatted.
// ENOTSUP: unknown format version. EIO: no copy is intact.
Result<std::optional<Superblock>> DecodeSuperblock(ByteView blocks);

}  // namespace stripeflow
