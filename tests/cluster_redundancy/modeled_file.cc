#include "cluster_redundancy/modeled_file.h"

#include <algorithm>

namespace stripeflow::test {
namespace {

void ThrowIfFailed(const Status& status) {
  if (!status.ok()) throw std::runtime_error(status.message());
}

}  // namespace

ModeledFile::ModeledFile(const Client& client, std::string path, std::uint64_t seed,
                         std::uint32_t stripe_count)
    : path_(std::move(path)),
      file_(GetValue(
          client.Open(path_, {.can_write = true, .creates = true, .stripe_count = stripe_count}))),
      random_(seed) {}

void ModeledFile::Write(std::uint64_t offset, std::size_t size) {
  const ByteVector data = GenerateBytes(size, random_());
  ThrowIfFailed(file_.Write(offset, data));
  for (ByteVector* model : {&contents_, &alternative_}) {
    model->resize(std::max(model->size(), offset + size));
    std::ranges::copy(data, model->begin() + offset);
  }
}

void ModeledFile::Truncate(std::uint64_t size) {
  ThrowIfFailed(file_.Truncate(size));
  contents_.resize(size);
  alternative_.resize(size);
}

void ModeledFile::CancelOverwrite(std::uint64_t offset, std::size_t size) {
  // The model has room for one alternative per byte.
  if (!std::equal(&contents_[offset], &contents_[offset] + size, &alternative_[offset])) return;
  const ByteVector data = GenerateBytes(size, random_());
  const Operation write = file_.WriteAsync({{offset, data}});
  write.WaitFor(std::chrono::microseconds(DrawBelow(2000)));
  write.Cancel();
  std::ranges::copy(data, alternative_.begin() + offset);
  if (write.Wait().ok()) std::ranges::copy(data, contents_.begin() + offset);
}

void ModeledFile::ApplyRandomOperation(std::uint64_t max_size) {
  const std::uint64_t percentile = DrawBelow(100);
  const std::size_t size = 1 + DrawBelow(percentile % 2 == 0 ? 1 * kMiB : 50'000);
  if (percentile < 3) {
    Truncate(max_size / 2 + DrawBelow(max_size / 2));
  } else if (percentile < 10 && contents_.size() > size) {
    CancelOverwrite(DrawBelow(contents_.size() - size), size);
  } else {
    Write(DrawBelow(max_size - size), size);
  }
}

::testing::AssertionResult ModeledFile::Verify(const Client& client) const {
  const File file = GetValue(client.Open(path_));
  const std::uint64_t size = GetValue(file.GetSize());
  if (size != contents_.size()) {
    return ::testing::AssertionFailure()
           << path_ << " has size=" << size << ", expected " << contents_.size();
  }
  ByteVector actual(size);
  const Result<std::uint64_t> read_size = file.Read(0, actual);
  if (!read_size.ok()) return IsOk(read_size) << " in " << path_;
  for (std::size_t offset = 0; offset < size; ++offset) {
    if (actual[offset] != contents_[offset] && actual[offset] != alternative_[offset]) {
      return ::testing::AssertionFailure() << path_ << " has a wrong byte at offset=" << offset;
    }
  }
  return ::testing::AssertionSuccess();
}

RandomLoad::RandomLoad(const Client& client, std::size_t file_count, std::uint64_t max_file_size) {
  for (std::size_t index = 0; index < file_count; ++index) {
    // Every third file is narrow, so it has spares.
    files_.emplace_back(client, fmt::format("/load-{}", index), index, index % 3 == 2 ? 1 : 0);
  }
  for (ModeledFile& file : files_) {
    threads_.emplace_back(&RandomLoad::RunOperations, this, std::ref(file), max_file_size);
  }
}

void RandomLoad::RunOperations(ModeledFile& file, std::uint64_t max_file_size) {
  try {
    while (!is_stopping_) {
      file.ApplyRandomOperation(max_file_size);
      ++operation_count_;
      // Bounds the overwritten data that piles up while a server is down.
      std::this_thread::sleep_for(20ms);
    }
  } catch (const std::runtime_error& error) {
    ADD_FAILURE() << file.path() << ": " << error.what();
    is_stopping_ = true;
  }
}

void RandomLoad::WaitForOperations(std::uint64_t count) const {
  const std::uint64_t end_count = operation_count_ + count;
  ASSERT_TRUE(WaitUntil([&] { return is_stopping_ || operation_count_ >= end_count; }, 2min, 5ms));
}

void RandomLoad::Stop() {
  is_stopping_ = true;
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

::testing::AssertionResult RandomLoad::Verify(const Client& client) const {
  for (const ModeledFile& file : files_) {
    ::testing::AssertionResult result = file.Verify(client);
    if (!result) return result;
  }
  return ::testing::AssertionSuccess();
}

}  // namespace stripeflow::test
