#pragma once

#include <limits>

#include "protocol/file_list_cursor.h"
#include "redundancy/context.h"

namespace stripeflow {

// Pages through the files that have this server in their server set. It ends however fast files
// are created, because it may leave out those that are newer than its first page.
class FileCursor {
 public:
  explicit FileCursor(RedundancyContext& context)
      : context_(context), cursor_({.server = context.server_id()}) {}

  bool has_more() const { return cursor_.has_more() && cursor_.request().first_id < id_limit_; }
  // After an error, the next call lists the same page.
  Task<Result<std::vector<ListedFile>>> ListNextPage();

 private:
  RedundancyContext& context_;
  FileListCursor cursor_;
  FileId id_limit_ = std::numeric_limits<FileId>::max();
};

// Visits those files, at most `concurrency` at a time, and returns their number. It repeats a
// listing that fails.
Task<std::uint64_t> ForEachFileOfServer(RedundancyContext& context, std::size_t concurrency,
                                        Function<Task<>(const ListedFile&)> visit);

}  // namespace stripeflow
