#include "fuse/connection/hidden_directory.h"

#include <unistd.h>

#include <csignal>

#include "fuse/mount.h"
#include "fuse/operations/attribute_operations.h"
#include "fuse/operations/path_operations.h"

namespace stripeflow::mount {
namespace {

// A setxattr of the root directory sends its getattr request while it holds the lock.
constexpr Duration kStartTimeout = 2s;
constexpr Duration kStartPollInterval = 10ms;

fuse_entry_param MakeDirectoryEntry() {
  const FileInfo info{.id = kHiddenDirectoryId,
                      .type = FileType::kDirectory,
                      .mode = S_IXUSR,
                      .uid = ::geteuid(),
                      .gid = ::getegid()};
  fuse_entry_param entry = MakeEntry(info, 0);
  // A lookup of an expired entry would need the lock of the root directory.
  entry.attr_timeout = entry.entry_timeout = kUnlimitedTimeoutSeconds;
  return entry;
}

Result<std::shared_ptr<FileNode>> FindNode(Shard& shard, FileId id) {
  if (std::shared_ptr<FileNode> node = shard.files().Find(id)) return node;
  return MakeError(ENOENT, "file={} is not in use", id);
}

// The record may predate the unlink. With a link, an inotify watch would keep the kernel's inode,
// and so the orphan.
FileInfo GetKnownInfo(const FileNode& node) {
  FileInfo info = node.last_info();
  if (node.is_unlinked) info.parent = 0;
  return info;
}

fuse_entry_param MakeFileEntry(Shard& shard, FileNode& node) {
  const std::uint64_t size = node.kernel_size.size();
  node.kernel_size.PrepareAttributeReply(size);
  FileInfo info = GetKnownInfo(node);
  if (shard.mount().removals().MayDecrementLinkCount(info, /*thread_id=*/0))
    ++info.other_link_count;
  return MakeEntry(info, size);
}

}  // namespace

const std::string& GetHiddenDirectoryName() {
  static const std::string name(kMaxNameSize + 1, '.');
  return name;
}

bool IsMountThread(pid_t thread_id) {
  return thread_id != 0 && ::tgkill(::getpid(), thread_id, 0) == 0;
}

Task<Status> GetRootAttributesAtStart(Shard& shard, Request& request) {
  if (!IsMountThread(request.caller().pid)) {
    const TimePoint deadline = shard.loop().Now() + kStartTimeout;
    while (shard.mount().is_starting() && shard.loop().Now() < deadline)
      co_await SleepFor(shard.loop(), kStartPollInterval);
    co_return co_await GetPathAttributes(shard, request, kRootDirectoryId, /*is_for_seek=*/false);
  }
  SF_CO_ASSIGN_OR_RETURN(FileInfo info, co_await shard.link().LookUpFile(kRootDirectoryId));
  shard.mount().directories().PrepareReply(info, shard.loop().Now());
  const fuse_entry_param entry = MakeEntry(info, 0);
  // Without a timeout, so that the other threads still have to ask.
  request.Reply(fuse_reply_attr, &entry.attr, 0.0);
  co_return Status();
}

Task<Status> LookUpHiddenDirectory(Shard& /*shard*/, Request& request) {
  const fuse_entry_param entry = MakeDirectoryEntry();
  request.Reply(fuse_reply_entry, &entry);
  co_return Status();
}

Task<Status> LookUpHiddenFile(Shard& shard, Request& request, FileId id) {
  SF_CO_ASSIGN_OR_RETURN(const std::shared_ptr<FileNode> node, FindNode(shard, id));
  // To store a new size, the kernel would wait for the pages that are being read.
  node->kernel_size.DiscardPendingReplies();
  const fuse_entry_param entry = MakeFileEntry(shard, *node);
  request.Reply(fuse_reply_entry, &entry);
  co_return Status();
}

Task<Status> GetHiddenAttributes(Shard& shard, Request& request, FileId id) {
  fuse_entry_param entry = MakeDirectoryEntry();
  if (id != kHiddenDirectoryId) {
    SF_CO_ASSIGN_OR_RETURN(const std::shared_ptr<FileNode> node, FindNode(shard, id));
    entry = MakeFileEntry(shard, *node);
  }
  request.Reply(fuse_reply_attr, &entry.attr, entry.attr_timeout);
  co_return Status();
}

Task<Status> FinishBarrier(Shard& shard, Request& request, FileId id) {
  SF_CO_ASSIGN_OR_RETURN(const std::shared_ptr<FileNode> node, FindNode(shard, id));
  const std::uint64_t size = co_await node->kernel_size.PrepareSetattr(std::nullopt);
  const fuse_entry_param entry = MakeEntry(GetKnownInfo(*node), size);
  request.Reply(fuse_reply_attr, &entry.attr, entry.attr_timeout);
  co_return Status();
}

}  // namespace stripeflow::mount
