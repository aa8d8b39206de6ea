#pragma once

#include <map>

#include "meta/key_value/operation.h"
#include "meta/key_value/range_pager.h"

namespace stripeflow::meta {

// Deletes the keys in kFileRanges whose ranges have no file record (I21).
class FileRangeSweeper {
 public:
  static constexpr Duration kInterval = 30s;

  explicit FileRangeSweeper(OperationRunner& runner) : runner_(runner) {}

  // It reads only the ranges that have changed since the last call.
  Task<Status> DeleteUnusedKeys();

 private:
  // Returns whether the range has a file. Otherwise it buffers the deletion of its key.
  static Task<Result<bool>> DeleteKeyIfUnused(Operation& operation, FileId first_id);

  OperationRunner& runner_;
  RangePager pager_;
  std::map<FileId, Revision> used_ranges_;  // The revisions of their keys, by their first ids.
};

}  // namespace stripeflow::meta
