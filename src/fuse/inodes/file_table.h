#pragma once

#include <atomic>
#include <memory>
#include <unordered_map>

#include "fuse/data/shared_buffer.h"
#include "fuse/inodes/file_node.h"

namespace stripeflow::mount {

// The regular files and handles of one shard. A node that nothing else refers to is only a cache of
// the file's immutable layout, and the number of those is bounded.
class FileTable {
 public:
  using NodeMap = std::unordered_map<FileId, std::shared_ptr<FileNode>>;

  FileTable(ClusterLink& link, const KernelAccess& kernel, std::size_t write_behind_size);

  std::shared_ptr<FileNode> Find(FileId id) const;
  // Returns the node of the regular file `info`, which is created if necessary.
  Result<std::shared_ptr<FileNode>> Update(const FileInfo& info);
  // The same, if an open may follow without a size query.
  Result<std::shared_ptr<FileNode>> UpdateNode(const FileInfo& info);
  // Asks the metadata service if the file is not cached.
  Task<Result<std::shared_ptr<FileNode>>> Load(FileId id);
  const NodeMap& open_nodes() const { return open_nodes_; }

  const auto& handles() const { return handles_; }
  // Thread-safe.
  std::uint64_t AllocateHandleId() { return ++last_handle_id_; }
  Handle& OpenHandle(std::uint64_t id, std::shared_ptr<FileNode> node, int flags, JobSettings job);
  // `handle_id` must be open.
  Handle& GetHandle(std::uint64_t handle_id) { return handles_.at(handle_id); }
  void CloseHandle(std::uint64_t handle_id);

  // Notes that `buffer` gets leased bytes of an open file that has no writer.
  void AddWindow(FileId id, const std::shared_ptr<SharedBuffer>& buffer);
  // Call it before this mount changes the file without a handle.
  void RevokeWindows(FileId id);

 private:
  static constexpr std::size_t kMaxCachedCount = 2048;

  ClusterLink& link_;
  KernelAccess kernel_;
  WriteBehindBudget budget_;
  NodeMap nodes_;
  NodeMap open_nodes_;
  std::unordered_map<FileId, std::vector<std::weak_ptr<SharedBuffer>>> windows_;
  std::size_t eviction_threshold_ = kMaxCachedCount;
  std::atomic<std::uint64_t> last_handle_id_ = 0;
  std::unordered_map<std::uint64_t, Handle> handles_;
};

}  // namespace stripeflow::mount
