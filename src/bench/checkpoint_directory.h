#pragma once

#include <memory>
#include <string>

#include "bench/bench_options.h"
#include "tools/file_system.h"

namespace stripeflow {

// The directory of one checkpoint: its data files and a manifest, which exists only once all the
// data is written.
class CheckpointDirectory {
 public:
  // A run without a phase gets a directory of its own, named after `seed`. `open_flags` applies to
  // POSIX files.
  static Result<CheckpointDirectory> Connect(const BenchOptions& options, std::uint64_t seed,
                                             int open_flags = 0);

  FileSystem& file_system() const { return *file_system_; }
  std::string GetFilePath(const std::string& name) const { return JoinPath(path_, name); }

  // Creates the directory, or invalidates the previous checkpoint in it.
  Status Prepare(Replacement replacement) const;
  Status WriteManifest(const Checkpoint& checkpoint) const;
  Result<Checkpoint> ReadManifest() const;
  Status Remove() const;

 private:
  CheckpointDirectory(std::unique_ptr<FileSystem> file_system, std::string path)
      : file_system_(std::move(file_system)), path_(std::move(path)) {}
  // Fails, and changes nothing, if the directory holds a file that the benchmark did not create.
  Status ReplaceFiles(Replacement replacement) const;

  std::unique_ptr<FileSystem> file_system_;
  std::string path_;
};

}  // namespace stripeflow
