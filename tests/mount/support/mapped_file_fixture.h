#pragma once

#include <sys/mman.h>

#include <span>
#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {

class SharedMapping {
 public:
  SharedMapping(const FileDescriptor& file, std::size_t size, int protection)
      : bytes_(static_cast<char*>(::mmap(nullptr, size, protection, MAP_SHARED, file.get(), 0)),
               size) {
    if (bytes_.data() == MAP_FAILED)
      throw std::system_error(errno, std::generic_category(), "mmap");
  }
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping() { ::munmap(bytes_.data(), bytes_.size()); }

  std::string_view GetText() const { return {bytes_.data(), bytes_.size()}; }
  char* data() { return bytes_.data(); }
  void Store(std::size_t offset, std::string_view text) { text.copy(&bytes_[offset], text.size()); }
  int Synchronize() { return GetErrno(::msync(bytes_.data(), bytes_.size(), MS_SYNC)); }

 private:
  std::span<char> bytes_;
};

inline std::jthread RunRepeatedly(const std::function<void()>& function) {
  return std::jthread([function](const std::stop_token& stop) {
    while (!stop.stop_requested()) function();
  });
}

// `file_` and `other_` are one empty file, on the first and the second mount.
class MappedFileTest : public MountFixture {
 protected:
  static constexpr int kReadWrite = PROT_READ | PROT_WRITE;

  void SetUp() override {
    if (!HasSharedMappings()) GTEST_SKIP() << "it needs backing files";
    MountFixture::SetUp();
    if (IsSkipped()) return;
    file_ = OpenFile(GetPath("file"));
    other_ = OpenFile(GetSecondPath("file"));
  }

  FileDescriptor file_;
  FileDescriptor other_;
};

}  // namespace stripeflow::test
