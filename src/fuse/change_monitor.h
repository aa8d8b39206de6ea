#pragma once

#include <map>

#include "fuse/file_table.h"

namespace stripeflow::mount {

// The kernel answers some reads from its inode and its page cache, without a request. This asks the
// servers of one shard's open files for changes, and updates the kernel within a fraction of a
// second. It leaves out the files that this mount is writing and whose inode is inflated.
class ChangeMonitor {
 public:
  static constexpr Duration kInterval = 200ms;

  ChangeMonitor(ClusterLink& link, const FileTable& files) : link_(link), files_(files) {}

  // Call it every kInterval.
  void PollServers();
  void Stop() { tasks_.CancelAll(); }

 private:
  using NodeList = std::vector<std::shared_ptr<FileNode>>;

  // After this long without an answer, a server's bytes count as changed.
  static constexpr Duration kAnswerTimeout = 500ms;

  Task<> PollServer(ServerId server, NodeList nodes);
  void HandleLateServers(const std::shared_ptr<FileNode>& node);
  void StartSizeUpdate(const std::shared_ptr<FileNode>& node);
  void StartPageUpdate(const std::shared_ptr<FileNode>& node);
  Task<> UpdateSize(std::shared_ptr<FileNode> node);

  ClusterLink& link_;
  const FileTable& files_;
  std::map<ServerId, TimePoint> poll_start_times_;  // Of the polls in progress.
  TaskScope tasks_;
};

}  // namespace stripeflow::mount
