#pragma once

#include "protocol/data_messages.h"

namespace stripeflow {

inline constexpr std::size_t kMaxReplicatedFileCount = 64;

struct FileMarks {
  FileId file = 0;
  std::vector<SizeMark> marks;
  SF_FIELDS(file, marks)
};

// Returns the receiver's size marks of `file`.
struct GetMarksRequest {
  static constexpr MessageType kType = 108;
  using Reply = FileMarks;
  FileId file = 0;
  SF_FIELDS(file)
};

// Stores those of another server's size marks that the receiver lacks.
struct ReplicateMarksRequest {
  static constexpr MessageType kType = 104;
  using Reply = EmptyReply;
  std::vector<FileMarks> files;  // At most kMaxReplicatedFileCount.
  SF_FIELDS(files)
};

}  // namespace stripeflow
