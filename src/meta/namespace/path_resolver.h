#pragma once

#include <string>

#include "meta/key_value/operation.h"
#include "meta/namespace/path_hints.h"

namespace stripeflow::meta {

struct ResolvedPath {
  // The entry that the last component names. `name` is empty if the path ends at the root, at its
  // base, or in "." or "..".
  FileId parent = 0;
  std::string name;
  FileId id = 0;  // 0 if there is no such entry.
  bool has_trailing_slash = false;
};

// Whether `resolved` is the name in the record of `file`, rather than another hard link.
inline bool IsRecordedName(const FileInfo& file, const ResolvedPath& resolved) {
  return file.parent == resolved.parent && file.name == resolved.name;
}

// Returns "<path>: <strerror(code)>".
Status MakePathError(int code, const PathReference& path);

// Resolves `path` as path_resolution(7) describes. Only the last entry is watched, and only it may
// be missing. The entries that it reads are recorded in `hints`.
Task<Result<ResolvedPath>> ResolvePath(Operation& operation, PathHints& hints,
                                       const PathReference& path, bool follows_symlink);

// Reads and watches a file's record. ESTALE if it does not exist.
Task<Result<FileInfo>> ReadFile(Operation& operation, FileId id);
// The same for a resolved path. ENOENT if it has no entry.
Task<Result<FileInfo>> ReadFile(Operation& operation, const PathReference& path,
                                const ResolvedPath& resolved);

}  // namespace stripeflow::meta
