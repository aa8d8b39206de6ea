#pragma once

#include <atomic>
#include <random>
#include <thread>
#include <vector>

#include "support/test_cluster.h"

namespace stripeflow::test {

// A file of the cluster and the contents that it must have. An unexpected error throws.
class ModeledFile {
 public:
  ModeledFile(const Client& client, std::string path, std::uint64_t seed,
              std::uint32_t stripe_count = 0);

  const std::string& path() const { return path_; }
  const File& file() const { return file_; }
  const ByteVector& contents() const { return contents_; }

  // Writes new random bytes.
  void Write(std::uint64_t offset, std::size_t size);
  void Truncate(std::uint64_t size);
  // One large or small write, cancelled overwrite or truncate, below `max_size`.
  void ApplyRandomOperation(std::uint64_t max_size);
  // Checks the size and every byte, through a new handle of `client`.
  ::testing::AssertionResult Verify(const Client& client) const;

 private:
  std::uint64_t DrawBelow(std::uint64_t limit) { return random_() % limit; }
  void CancelOverwrite(std::uint64_t offset, std::size_t size);

  std::string path_;
  File file_;
  std::mt19937_64 random_;
  ByteVector contents_;
  // Differs from `contents_` only where a failed write may have taken effect.
  ByteVector alternative_;
};

// Threads that apply random operations, each to a file of its own, from construction until Stop.
class RandomLoad {
 public:
  RandomLoad(const Client& client, std::size_t file_count, std::uint64_t max_file_size);
  ~RandomLoad() { Stop(); }

  // Waits until `count` more operations have finished.
  void WaitForOperations(std::uint64_t count) const;
  void Stop();
  // Only after Stop.
  ::testing::AssertionResult Verify(const Client& client) const;

 private:
  void RunOperations(ModeledFile& file, std::uint64_t max_file_size);

  std::vector<ModeledFile> files_;
  std::atomic<std::uint64_t> operation_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace stripeflow::test
