#include "fuse/inodes/file_table.h"

#include "client/call.h"
#include "fuse/data/wal_databases.h"

namespace stripeflow::mount {

FileTable::FileTable(ClusterLink& link, const KernelAccess& kernel, std::size_t write_behind_size)
    : link_(link), kernel_(kernel), budget_(write_behind_size) {}

std::shared_ptr<FileNode> FileTable::Find(FileId id) const {
  const auto entry = nodes_.find(id);
  return entry == nodes_.end() ? nullptr : entry->second;
}

Result<std::shared_ptr<FileNode>> FileTable::Update(const FileInfo& info) {
  const bool is_cached = nodes_.contains(info.id);
  SF_ASSIGN_OR_RETURN(std::shared_ptr<FileNode> node, UpdateNode(info));
  // The file is new, or a size query precedes its open.
  if (!is_cached) node->file->clock->RecordLoad(client::FileClock::kServers, link_.loop().Now());
  return node;
}

Result<std::shared_ptr<FileNode>> FileTable::UpdateNode(const FileInfo& info) {
  std::shared_ptr<FileNode> node = Find(info.id);
  if (!node) {
    if (nodes_.size() >= eviction_threshold_) {
      std::erase_if(nodes_, [](const auto& entry) {
        // The kernel keeps the inode, and the lookup of a new name keeps its ACL.
        return entry.second.use_count() == 1 && !entry.second->DropKernelAcl();
      });
      eviction_threshold_ = nodes_.size() + kMaxCachedCount;
    }
    SF_ASSIGN_OR_RETURN(EngineFilePtr file, link_.engine().OpenFile({info.id, info.layout}));
    node = std::make_shared<FileNode>(link_, kernel_, budget_, info, std::move(file));
    nodes_.emplace(info.id, node);
  }
  if (node->UpdatePermissions(info)) node->kernel_size.RequestRefresh();
  if (info.parent == 0) {
    node->is_unlinked = true;
  } else {
    node->name = info.name;
  }
  return node;
}

Task<Result<std::shared_ptr<FileNode>>> FileTable::Load(FileId id) {
  if (std::shared_ptr<FileNode> node = Find(id)) co_return node;
  SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await link_.LookUpFile(id));
  co_return UpdateNode(info);
}

Handle& FileTable::OpenHandle(std::uint64_t id, std::shared_ptr<FileNode> node, int flags,
                              JobSettings job) {
  node->last_lookup.reset();
  if (node->open_count++ == 0) {
    node->RecordFirstOpen();
    open_nodes_.emplace(node->id, node);
  }
  const std::uint64_t failure_count = node->write_behind.failure_count();
  Handle& handle = handles_[id] = {id, std::move(node), flags, std::move(job), failure_count};
  handle.wal_index_registration = RegisterWalIndex(handle.node->name);
  if (handle.can_read() && handle.can_write()) ++handle.node->read_write_count;
  if (handle.can_write()) RevokeWindows(handle.node->id);
  handle.node->kernel_size.AddHandle(flags);
  return handle;
}

void FileTable::CloseHandle(std::uint64_t handle_id) {
  const Handle& handle = GetHandle(handle_id);
  FileNode& node = *handle.node;
  if (handle.can_read() && handle.can_write()) --node.read_write_count;
  node.kernel_size.RemoveHandle(handle.flags);
  if (--node.open_count == 0) {
    node.kernel_size.RecordLastClose();
    node.pages.RecordLastClose();
    RevokeWindows(node.id);
    open_nodes_.erase(node.id);
  }
  handles_.erase(handle_id);
}

void FileTable::AddWindow(FileId id, const std::shared_ptr<SharedBuffer>& buffer) {
  std::vector<std::weak_ptr<SharedBuffer>>& buffers = windows_[id];
  std::erase_if(buffers,
                [&](const auto& other) { return other.expired() || other.lock() == buffer; });
  buffers.push_back(buffer);
}

void FileTable::RevokeWindows(FileId id) {
  const auto entry = windows_.extract(id);
  if (!entry) return;
  for (const std::weak_ptr<SharedBuffer>& reference : entry.mapped()) {
    if (const std::shared_ptr<SharedBuffer> buffer = reference.lock()) buffer->RevokeWindow();
  }
}

}  // namespace stripeflow::mount
