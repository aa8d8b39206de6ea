#pragma once

#include <functional>
#include <string>
#include <vector>

#include "tools/file_system.h"

namespace stripeflow {

// The number of concurrent metadata calls in operations on many files. The metadata service merges
// them into few transactions.
inline constexpr std::size_t kMetadataConcurrency = 256;

struct TreeEntry {
  std::string relative_path;
  std::uint32_t type = 0;  // As in st_mode & S_IFMT.
  std::size_t depth = 0;   // 1 for the entries of the listed directory.
};

// Lists the directory `path` and, if `is_recursive`, everything below it, ordered by depth.
// Symbolic links are not followed.
Result<std::vector<TreeEntry>> ListTree(FileSystem& file_system, const std::string& path,
                                        bool is_recursive = true);

// Removes `path` and, if it is a directory, everything below it. `on_progress` runs on any thread.
Status RemoveTree(
    FileSystem& file_system, const std::string& path,
    const std::function<void(std::size_t removed_count, std::size_t total_count)>& on_progress);

// Creates the directory `path` and its missing ancestors.
Status MakeDirectories(FileSystem& file_system, const std::string& path, std::uint32_t mode = 0755);

// Follows symbolic links in the last component. The returned path need not exist.
Result<std::string> FollowSymlinks(FileSystem& file_system, std::string path);

// Whether `path` is a directory or a symbolic link to one. A missing path is not an error.
Result<bool> IsDirectory(FileSystem& file_system, const std::string& path);

// Returns an unused hidden name in the directory of `path`, for a file that will replace it.
std::string MakeTemporaryPath(const std::string& path, std::string_view tag = "");
// Whether `path` has the form that MakeTemporaryPath returns for `tag`.
bool IsTemporaryPath(const std::string& path, std::string_view tag);

// Converts the error `code` to success.
inline Status IgnoreError(const Status& status, int code) {
  return status.code() == code ? Status() : status;
}

}  // namespace stripeflow
