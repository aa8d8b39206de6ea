#pragma once

#include <sys/types.h>

#include <atomic>
#include <future>
#include <memory>
#include <string>
#include <thread>

#include "base/file_descriptor.h"

namespace stripeflow::mount {

// Keeps the hidden directory (hidden_directory.h) open, so that no path to a file in it leads
// through the root directory. A lookup there needs the root's lock, whose holder may be waiting for
// a reply, and its permission check needs the metadata service.
//
// The descriptor is on a private clone of the mount, so it does not make `umount` fail. It keeps
// the file system alive, and is therefore closed once the mount table no longer has `device`.
class HiddenMount {
 public:
  // Starts the lookup of the hidden directory, whose requests the mount must then serve.
  HiddenMount(const std::string& mount_point, dev_t device);
  HiddenMount(const HiddenMount&) = delete;
  HiddenMount& operator=(const HiddenMount&) = delete;
  ~HiddenMount();

  // It is valid in any thread of this process. It leads through the root directory only if the
  // process has no CAP_SYS_ADMIN and may not create a user namespace.
  const std::string& path() const { return path_; }
  // Its owners keep that path valid after an unmount. It has expired unless there is a clone.
  std::weak_ptr<const void> token() const { return token_; }
  // Whether the first lookup is still in progress. A failed one is repeated.
  bool is_starting() const { return is_starting_; }
  void WaitUntilStarted() const { is_starting_.wait(true); }

 private:
  void Run(int root_descriptor, std::promise<std::string> path);
  void EndStart();
  void KeepOpenUntilUnmount(int root_descriptor, std::shared_ptr<const void> token);

  const std::string mount_point_;
  const dev_t device_;
  const FileDescriptor stop_event_;
  std::string path_;
  std::weak_ptr<const void> token_;
  std::atomic<bool> is_starting_ = true;
  std::jthread thread_;
};

}  // namespace stripeflow::mount
