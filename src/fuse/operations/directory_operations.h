#pragma once

#include <deque>
#include <map>

#include "fuse/shard.h"

namespace stripeflow::mount {

// An open directory. An offset stands for the name after which the listing continues, so it stays
// valid whichever names are removed. The mount cannot tell a rewind from a seek to the first entry,
// so offsets outlast that too, up to a limit.
struct DirectoryCursor {
  std::map<std::string, std::uint64_t> offsets_by_name;
  std::deque<const std::string*> names;  // The name of offset N has the index N - 1.
  std::size_t returned_count = 0;        // Since the last request for offset 0.
  std::vector<DirectoryEntry>
      page;  // The last page that was read, after the name that precedes it.
  bool has_more = true;
};

// The kernel sends one such request at a time for each `cursor`.
Task<Status> ReadDirectory(Shard& shard, Request& request, FileId id, DirectoryCursor* cursor,
                           std::uint64_t offset, std::size_t max_size);

}  // namespace stripeflow::mount
