#pragma once

#include "server/membership/snapshot_file.h"

namespace stripeflow {

// Keeps its bytes in `contents`, which must outlive it.
class MemorySnapshotFile final : public SnapshotFile {
 public:
  explicit MemorySnapshotFile(std::string& contents) : contents_(contents) {}

  Task<std::string> Load() override { co_return contents_; }
  Task<Status> Save(std::string snapshot) override {
    contents_ = std::move(snapshot);
    co_return Status();
  }

 private:
  std::string& contents_;
};

}  // namespace stripeflow
