#pragma once

#include <map>
#include <set>

#include "fuse/inodes/file_table.h"

namespace stripeflow::mount {

class Shard;

// The kernel answers some calls from its inode and its page cache, without a request. So each size
// query watches the size, each read of pages watches the bytes, and another host's change waits
// until this class has updated the kernel.
//
// It also polls the servers of one shard's open files, which renews the watches and finds lost
// ones. It leaves out an inflated inode while this mount writes to it, or has it open only for
// that. A late reply or a lost watch starts no size query, so a mount that is short of CPU time has
// no more to do than another.
class ChangeMonitor {
 public:
  static constexpr Duration kInterval = 200ms;

  explicit ChangeMonitor(Shard& shard);

  // Call it every kInterval.
  void PollServers();
  // Makes the inode of an open file at least as large as the file, if the mount has had a notice
  // since the last size query.
  Task<> CoverSizeChange(std::shared_ptr<FileNode> node);
  // Await it before this mount changes an open file. Another shard's watch would report that
  // change, and the update of the inode could then wait for the lock that the change holds.
  Task<> ReplaceOtherShardsWatch(std::shared_ptr<FileNode> node);
  // Await it before each read for the page cache.
  Task<> BeginPageRead(FileNode& node, Extent extent);
  // Await it before the reply to a write-back. It waits for the other hosts' kernels, but not while
  // this mount handles a notice of the file: that may need the reply, and so may the other hosts.
  Task<> FinishWriteBack(FileNode& node);
  void Stop();

 private:
  using NodeList = std::vector<std::shared_ptr<FileNode>>;

  // After this long without an answer, a server's bytes count as changed.
  static constexpr Duration kAnswerTimeout = 500ms;

  Task<> HandleSizeNotice(FileId file, ServerId server, std::optional<Extent> pages,
                          WriteState state, Callback extend_timeout);
  Task<> ForwardSizeNotice(Shard& owner, FileId file, ServerId server, std::optional<Extent> pages);
  Task<> RenewPageWatches(FileNode& node, std::vector<ServerId> servers);
  Task<> PollServer(ServerId server, NodeList nodes);
  void HandleLateServers(const std::shared_ptr<FileNode>& node,
                         const std::set<ServerId>& late_servers);
  void StartSizeUpdate(const std::shared_ptr<FileNode>& node);
  void StartPageUpdate(const std::shared_ptr<FileNode>& node);
  Task<> UpdateSize(std::shared_ptr<FileNode> node);

  Shard& shard_;
  ClusterLink& link_;
  const FileTable& files_;
  std::map<ServerId, TimePoint> poll_start_times_;  // Of the polls in progress.
  Condition size_update_ended_;
  Condition write_back_may_end_;
  TaskScope tasks_;
};

}  // namespace stripeflow::mount
