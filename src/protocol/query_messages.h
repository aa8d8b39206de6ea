#pragma once

#include <cstdint>
#include <vector>

#include "net/frame.h"
#include "protocol/layout.h"
#include "protocol/version.h"

// What clients ask a storage server about files, besides their data and sizes.
namespace stripeflow {

inline constexpr std::size_t kMaxChangeFileCount = 4096;

struct ChangeReply {
  // For each file, a lower bound of the time since the server last applied a write, a size mark or
  // a truncate of it.
  std::vector<std::uint64_t> idle_times_us;
  SF_FIELDS(idle_times_us)
};

struct ChangeRequest {
  static constexpr MessageType kType = 44;
  using Reply = ChangeReply;
  std::vector<FileId> files;  // At most kMaxChangeFileCount.
  SF_FIELDS(files)
};

inline constexpr std::uint32_t kMaxSeekFragmentCount = 4096;
inline constexpr std::uint32_t kMaxSeekBlockSize = 4096;

struct SeekReply {
  // The local offset that was found, or else the one at which to continue.
  std::uint64_t offset = 0;
  bool is_found = false;
  SF_FIELDS(offset, is_found)
};

// Finds the first byte of data, or of a hole, in a local range of one home.
struct SeekRequest {
  static constexpr MessageType kType = 45;
  using Reply = SeekReply;
  FileId file = 0;
  ServerId home = 0;
  Extent range;
  bool finds_data = false;
  // An aligned block of this size counts as data if any byte of it does.
  std::uint32_t block_size = 1;
  // The server examines about this many fragments.
  std::uint32_t fragment_count = 1;
  Revision min_revision = 0;  // As in SizeRequest.
  SF_FIELDS(file, home, range, finds_data, block_size, fragment_count, min_revision)
};

}  // namespace stripeflow
