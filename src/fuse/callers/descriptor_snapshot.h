#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "protocol/layout.h"

namespace stripeflow::mount {

// The descriptors that a process has for one file, according to /proc. Its functions may block, so
// they must not run on a shard.
class DescriptorSnapshot {
 public:
  // `thread_id` is a thread of `process_id`. Returns nullopt if the mount cannot inspect it.
  static std::optional<DescriptorSnapshot> Take(pid_t process_id, pid_t thread_id, dev_t device,
                                                FileId file);

  pid_t process_id() const { return process_id_; }
  // Whether the process has certainly closed one of them since, if only by exiting.
  bool HasClosedAny() const;

 private:
  DescriptorSnapshot(pid_t process_id, dev_t device, FileId file)
      : process_id_(process_id), device_(device), file_(file) {}

  // Returns nullopt if the thread cannot be inspected.
  std::optional<bool> RefersToFile(pid_t thread_id, int descriptor) const;
  bool IsClosedInThread(pid_t thread_id) const;

  pid_t process_id_;
  dev_t device_;
  FileId file_;
  std::vector<int> descriptors_;
};

}  // namespace stripeflow::mount
