#pragma once

#include <memory>
#include <string>

#include "base/event_loop.h"
#include "base/result.h"
#include "base/task.h"

namespace stripeflow {

// Holds a server's copy of the membership, on the same disk as its store.
class SnapshotFile {
 public:
  virtual ~SnapshotFile() = default;

  // Returns an empty string if the file is missing or damaged.
  virtual Task<std::string> Load() = 0;
  // Replaces the contents atomically and durably.
  virtual Task<Status> Save(std::string snapshot) = 0;
};

std::unique_ptr<SnapshotFile> CreateSnapshotFile(EventLoop& loop,
                                                 const std::string& data_directory);

}  // namespace stripeflow
