#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "protocol/extended_attribute_messages.h"
#include "stripeflow/client.h"

// One blocking, thread-safe interface to the cluster and to local directories, for the file tools
// and the benchmark. Errors name the path.
namespace stripeflow {

inline constexpr std::string_view kClusterPrefix = "sf:";
inline constexpr const char* kStandardInputPath = "/dev/stdin";
inline constexpr const char* kStandardOutputPath = "/dev/stdout";
inline constexpr std::string_view kDescriptorPathPrefix = "/dev/fd/";

class FileAccess {
 public:
  virtual ~FileAccess() = default;

  // Reads fewer bytes than requested only at the end of the file.
  virtual Result<std::uint64_t> Read(std::uint64_t offset, MutableByteView data) = 0;
  virtual Status Write(std::uint64_t offset, ByteView data) = 0;
  virtual Status WriteExtents(std::vector<WriteExtent> extents);
  // Raises the size to `size`, which is not below the current size.
  virtual Status Extend(std::uint64_t size) = 0;
  // Makes the written bytes and the attributes durable.
  virtual Status Flush() = 0;
  // As in FileAttributes::id.
  virtual Result<std::uint64_t> GetId() const = 0;
  // Whether it is the file `id`, or a rebalance has replaced that by it.
  virtual Result<bool> IsSameFile(std::uint64_t id) const {
    SF_ASSIGN_OR_RETURN(const std::uint64_t own_id, GetId());
    return own_id == id;
  }
  virtual Result<FileAttributes> GetAttributes() const = 0;
  virtual Status SetAttributes(const AttributeUpdate& update) = 0;
  // Returns false only if the range is known to be a hole.
  virtual bool MayHaveData(std::uint64_t /*offset*/, std::uint64_t /*size*/) { return true; }
  // Returns the first offset in the range that may be in a hole, or one at or past its end.
  virtual std::uint64_t FindHole(std::uint64_t offset, std::uint64_t size) = 0;
  // The size of the shortest aligned hole that saves space.
  virtual std::size_t GetMinHoleSize() const = 0;
  // Evicts the file's clean pages from this host's cache.
  virtual void DropCache() {}
};

struct Symlink {
  std::string target;
  std::uint32_t uid = 0;
  bool is_in_proc = false;
};

// The user attributes and the ACLs of a file, with the mode that belongs to its access ACL.
struct ExtendedMetadata {
  std::uint32_t mode = 0;  // At most 07777.
  ExtendedAttributes attributes;
};

class FileSystem;
using DirectoryPtr = std::shared_ptr<FileSystem>;

// Paths are relative to one directory. That is the root or the working directory, or for the result
// of OpenDirectory a directory that is identified by its id. An action on a single name in such a
// directory cannot be redirected by a rename or a symbolic link. The results of MakeDirectory,
// SetOwnAttributes and Rename are durable when they return.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Returns `path` as users write it.
  virtual std::string FormatPath(const std::string& path) const = 0;
  // Returns false for a local directory, even on a mount of the cluster.
  virtual bool IsCluster() const { return false; }
  // Whether calls bypass the permissions of other users.
  virtual bool IsPrivileged() const = 0;

  // Returns ENOTDIR for a symbolic link in the last component. With `id`, the result is that
  // directory or an error, even if `path` no longer names it.
  virtual Result<DirectoryPtr> OpenDirectory(const std::string& path,
                                             std::optional<std::uint64_t> id = {}) = 0;
  // Creates a directory and returns it.
  virtual Result<DirectoryPtr> MakeDirectory(const std::string& path, std::uint32_t mode) = 0;
  virtual Status SetOwnAttributes(const AttributeUpdate& update) = 0;

  // May follow a symbolic link, so check the id of the result or set `options.is_exclusive`.
  virtual Result<std::unique_ptr<FileAccess>> Open(const std::string& path,
                                                   const OpenOptions& options) = 0;
  // Does not follow a symbolic link in the last component.
  virtual Result<FileAttributes> Stat(const std::string& path) = 0;
  // Stat for the id, the mode and the owner alone. It also succeeds for a damaged file.
  virtual Result<FileAttributes> LookUp(const std::string& path) { return Stat(path); }
  // These two act on the file `id`, or return an error if `path` no longer names it. The first
  // leaves out the attributes that the caller may not read. Without `value`, the second removes
  // one.
  virtual Result<ExtendedMetadata> GetExtendedMetadata(const std::string& path,
                                                       std::uint64_t id) = 0;
  virtual Status SetExtendedAttribute(const std::string& path, std::uint64_t id,
                                      const std::string& name,
                                      const std::optional<std::string>& value) = 0;
  virtual Result<std::vector<DirectoryEntryInfo>> ListDirectory(const std::string& path) = 0;
  // ListDirectory, with ids only for directories. It also succeeds beside a damaged file.
  virtual Result<std::vector<DirectoryEntryInfo>> ListNames(const std::string& path) {
    return ListDirectory(path);
  }
  // How many names RemoveNames should get at once.
  virtual std::size_t GetRemovalBatchSize() const { return 1; }
  // About how many names the concurrent calls of RemoveNames should have together.
  virtual std::size_t GetRemovalConcurrency() const { return 512; }
  // Unlink or RemoveDirectory for each of `names`, without an error for an absent one.
  virtual Status RemoveNames(std::span<const std::string> names, bool are_directories);
  virtual Status RemoveDirectory(const std::string& path) = 0;
  virtual Status Unlink(const std::string& path) = 0;
  // `target_directory` must be of the same implementation.
  virtual Status Rename(const std::string& source_path, FileSystem& target_directory,
                        const std::string& target_path) = 0;
  virtual Status CreateSymlink(const std::string& target, const std::string& path) = 0;
  // Returns EINVAL for any other type of file.
  virtual Result<Symlink> ReadSymlink(const std::string& path) = 0;
  // Whether `path` leads to a pipe or a device, or names a descriptor under /dev.
  virtual bool IsStream(const std::string& /*path*/) { return false; }
  virtual ClientStatistics GetStatistics() const { return {}; }
};

struct Location {
  DirectoryPtr directory;
  std::string path;

  std::string ToString() const { return directory->FormatPath(path); }
};

// `extra_open_flags`, such as O_DIRECT, apply to every file. Streams ignore offsets and
// must be accessed sequentially.
std::unique_ptr<FileSystem> CreateLocalFileSystem(int extra_open_flags = 0);
Result<std::unique_ptr<FileSystem>> ConnectClusterFileSystem(const ClientOptions& options);

// Returns the absolute path that "sf:/path" or "sf:path" names, or nullopt without that prefix.
std::optional<std::string> ParseClusterPath(std::string_view text);

// Returns the path that users know for `path` in the directory `directory_path`, which may be
// empty.
std::string JoinDisplayPath(const std::string& directory_path, const std::string& path);
std::string JoinPath(const std::string& directory, const std::string& name);
// Both ignore trailing slashes.
std::string GetBaseName(const std::string& path);
std::string GetParentPath(const std::string& path);

}  // namespace stripeflow
