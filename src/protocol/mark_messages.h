#pragma once

#include "protocol/data_messages.h"

namespace stripeflow {

inline constexpr std::size_t kMaxReplicatedFileCount = 64;

struct FileMarks {
  FileId file = 0;
  std::vector<SizeMark> marks;
  SF_FIELDS(file, marks)
};

// Between storage servers: stores those of the sender's size marks that the receiver lacks.
struct ReplicateMarksRequest {
  static constexpr MessageType kType = 104;
  using Reply = EmptyReply;
  std::vector<FileMarks> files;  // At most kMaxReplicatedFileCount.
  SF_FIELDS(files)
};

}  // namespace stripeflow
