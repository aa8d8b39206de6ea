#pragma once

#include <memory>
#include <string>

#include "base/event_loop.h"
#include "base/result.h"
#include "base/task.h"

namespace stripeflow {

// A small file on the same disk as a server's store.
class SnapshotFile {
 public:
  virtual ~SnapshotFile() = default;

  // Returns an empty string if the file is missing or damaged.
  virtual Task<std::string> Load() = 0;
  // Replaces the contents atomically and durably, also on a full file system.
  virtual Task<Status> Save(std::string snapshot) = 0;
};

std::unique_ptr<SnapshotFile> CreateSnapshotFile(EventLoop& loop, const std::string& data_directory,
                                                 const char* name);

}  // namespace stripeflow
