#pragma once

#include <functional>
#include <string>
#include <vector>

#include "tools/path_resolution.h"

namespace stripeflow {

// The number of concurrent metadata calls in operations on many files. The metadata service merges
// them into few transactions.
inline constexpr std::size_t kMetadataConcurrency = 256;

struct TreeEntry {
  Location location;  // Its directory and its name.
  std::string relative_path;
  std::uint32_t type = 0;  // As in st_mode & S_IFMT.
  std::size_t depth = 0;   // 1 for the entries of the listed directory.
  std::uint64_t id = 0;
};

// Lists `directory` and, if `is_recursive`, everything below it, ordered by depth. Symbolic links
// are not followed. With `is_for_removal`, only directories have an id, and one that vanishes
// meanwhile counts as empty.
Result<std::vector<TreeEntry>> ListTree(const DirectoryPtr& directory, bool is_recursive = true,
                                        bool is_for_removal = false);

// Removes `entry`, a result of ResolveParent, and if it is a directory everything below it.
// It returns ENOENT only if `entry` itself is absent. `on_progress` runs on any thread.
Status RemoveTree(
    const Location& entry,
    const std::function<void(std::size_t removed_count, std::size_t total_count)>& on_progress);

// Returns an unused hidden name, for a file that will replace another one.
std::string MakeTemporaryName(std::string_view tag = "");
// Whether `name` has the form that MakeTemporaryName returns for `tag`.
bool IsTemporaryName(const std::string& name, std::string_view tag);

// Converts the error `code` to success.
inline Status IgnoreError(const Status& status, int code) {
  return status.code() == code ? Status() : status;
}

}  // namespace stripeflow
