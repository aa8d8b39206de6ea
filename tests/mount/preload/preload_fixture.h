#pragma once

#include <sstream>

#include "base/text_file.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

// The library is linked into these tests, so its interposers serve their calls.
namespace stripeflow::test {

class PreloadFixture : public MountFixture {
 protected:
  // What a test reads and writes besides its data.
  static constexpr std::uint64_t kMaxIncidentalSize = 64 * kKiB;

  void SetUp() override {
    MountFixture::SetUp();
    ResetKernelTransferSize();
  }

  // The bytes that this thread has read and written with ordinary system calls since the reset.
  std::uint64_t GetKernelTransferSize() const {
    std::istringstream fields(GetValue(ReadTextFile("/proc/thread-self/io")));
    std::string name;
    std::uint64_t read_size = 0;
    std::uint64_t written_size = 0;
    fields >> name >> read_size >> name >> written_size;
    return read_size + written_size - initial_size_;
  }
  void ResetKernelTransferSize() {
    initial_size_ = 0;
    initial_size_ = GetKernelTransferSize();
  }

 private:
  std::uint64_t initial_size_ = 0;
};

}  // namespace stripeflow::test
