#pragma once

#include <cstdint>
#include <vector>

#include "base/event_loop.h"
#include "net/frame.h"
#include "protocol/layout.h"
#include "protocol/version.h"

// What clients ask a storage server about files, besides their data and sizes.
namespace stripeflow {

// The rates of two hosts' clocks differ by less than one part in this many.
inline constexpr int kClockRateDivisor = 256;
inline constexpr std::size_t kMaxChangeFileCount = 4096;

struct ChangeReply {
  struct File {
    // A lower bound of the time since the server last applied a write, a size mark or a truncate.
    std::uint64_t idle_time_us = 0;
    // False if the caller should send WatchSize again. The request has renewed its watch.
    bool is_watched = false;
    SF_FIELDS(idle_time_us, is_watched)
  };
  std::vector<File> files;
  SF_FIELDS(files)
};

struct ChangeRequest {
  static constexpr MessageType kType = 44;
  using Reply = ChangeReply;
  std::vector<FileId> files;  // At most kMaxChangeFileCount.
  SF_FIELDS(files)
};

// A write waits this long at most for a reader, whether or not that reader is still running.
inline constexpr Duration kReadLeaseTerm = 250ms;

struct ReadLeaseReply {
  // The home's bytes of the file do not change for kReadLeaseTerm, counted from the request.
  bool is_granted = false;
  std::uint64_t idle_time_us = 0;  // As in ChangeReply.
  SF_FIELDS(is_granted, idle_time_us)
};

struct ReadLeaseRequest {
  static constexpr MessageType kType = 46;
  using Reply = ReadLeaseReply;
  FileId file = 0;
  std::uint64_t holder = 0;  // Random. A client that has released it never relies on it again.
  bool releases = false;
  SF_FIELDS(file, holder, releases)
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
