#pragma once

#include "net/frame.h"
#include "protocol/layout.h"

namespace stripeflow {

struct FileIdRange {
  bool empty() const { return begin >= end; }
  bool Contains(FileId file) const { return begin <= file && file < end; }

  FileId begin = 0;
  FileId end = 0;
  bool operator==(const FileIdRange&) const = default;
  SF_FIELDS(begin, end)
};

struct FileIdFloorReply {
  // No regular file with a lower id will be created.
  FileId floor = 0;
  // Files that are missing from the namespace may only be newer than its backup, so they do not
  // count as deleted, and no watermark may rise past them.
  FileIdRange retained_ids;
  SF_FIELDS(floor, retained_ids)
};

struct FileIdFloorRequest {
  static constexpr MessageType kType = 201;
  using Reply = FileIdFloorReply;
  // The floor must exceed the id of every file that was created before the call. Otherwise it may
  // be up to a lease duration old, so that servers share the cost of raising it.
  bool must_be_current = false;
  SF_FIELDS(must_be_current)
};

}  // namespace stripeflow
