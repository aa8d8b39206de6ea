#pragma once

#include <sys/types.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "base/file_descriptor.h"

namespace stripeflow::mount {

// Follows the process of a request, whose end the kernel does not report for an asynchronous one.
// It is thread-safe, and never waits for that process.
class ProcessWatch : public std::enable_shared_from_this<ProcessWatch> {
 public:
  explicit ProcessWatch(pid_t process_id);

  // While this is true, the process has neither been reaped nor lost its locks by exiting.
  bool HasDescriptors() const;
  // Whether the process is gone, or an earlier call has found that it is exiting or has a fatal
  // signal. It then waits for its libaio calls before it closes its descriptors.
  bool CheckEnd();
  bool has_ended() const { return has_ended_; }

 private:
  const pid_t process_id_;
  const FileDescriptor descriptor_directory_;  // A later process with the same id has another.
  mutable std::mutex mutex_;                   // For its offset.
  std::atomic<bool> has_ended_ = false;
  std::atomic<bool> is_checking_ = false;
};

// Thread-safe.
class ProcessWatchTable {
 public:
  // `owner` is the request's lock owner. Returns null unless the thread exists and its process has
  // descriptors, which a thread of the kernel has not.
  std::shared_ptr<ProcessWatch> Find(pid_t thread_id, std::uint64_t owner);
  void RemoveUnused();

 private:
  std::mutex mutex_;
  std::map<std::pair<pid_t, std::uint64_t>, std::shared_ptr<ProcessWatch>> watches_;
};

}  // namespace stripeflow::mount
