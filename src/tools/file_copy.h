#pragma once

#include <functional>
#include <string>
#include <vector>

#include "tools/file_system.h"
#include "tools/salvage.h"

namespace stripeflow {

struct FileCopy;

// CopyOptions::accepts_target has refused every new file.
inline constexpr int kRejectedTargetError = ERANGE;

struct CopyOptions {
  // Copies the exact mode, the times, the ACLs and the user attributes, instead of the permission
  // bits less `umask`.
  bool preserves_attributes = false;
  std::uint32_t umask = 022;
  // For new files in the cluster. 0 selects the default.
  std::uint32_t stripe_size = 0;
  std::uint32_t stripe_count = 0;
  std::string temporary_tag;  // For MakeTemporaryName.
  // If set, a new file that it refuses is removed and created again, a few times.
  std::function<bool(const FileAttributes& target)> accepts_target;
  // If set, it gets each complete copy under its temporary name, and must rename or remove it.
  std::function<void(std::unique_ptr<FileAccess> copy)> take_copy;
  // If set, CopyPaths passes it each file that is its own target, instead of copying that file.
  std::function<Status(const FileCopy& copy)> rewrite_file;
  // If set, lost ranges of the sources are copied as zeros and added to it.
  SalvageReport* salvage = nullptr;
  // Runs on any thread, after each block. An error cancels the copy.
  std::function<Status(std::uint64_t copied_size, std::uint64_t total_size)> on_progress;
};

// Each location is a single name, or a standard stream.
struct FileCopy {
  Location source;
  Location target;
  FileAttributes attributes;               // Of the source.
  std::optional<std::uint32_t> acl_umask;  // GetAclUmask of the target's directory.
};

// Copies regular files, several blocks at a time across all of them. Each is written under a
// temporary name and renamed when it is complete and durable, so a failure never damages an
// existing target, even if that is the source under another name. Holes stay holes, and long
// runs of zeros become holes.
Status CopyFiles(const std::vector<FileCopy>& files, const CopyOptions& options);

// Copies sequentially, for a source or target that is a pipe or a device. A regular target is
// replaced as in CopyFiles. Returns the byte count.
Result<std::uint64_t> CopyStream(const FileCopy& copy, bool is_target_regular,
                                 const CopyOptions& options);

// The attributes that the target gets after its contents are complete.
AttributeUpdate GetCopyAttributes(const FileCopy& copy, const CopyOptions& options);

}  // namespace stripeflow
