// The mount's checks of a process that sends the library's ioctls itself.

#include <sys/mman.h>

#include <random>
#include <thread>

#include "mount/preload/preload_fixture.h"
#include "mount_protocol/shim_protocol.h"

namespace stripeflow::test {
namespace {

class ShimProtocolTest : public PreloadFixture {
 protected:
  static constexpr std::size_t kMemorySize = sizeof(SharedBufferHeader) + kMiB;

  static FileDescriptor CreateMemory(std::size_t size = kMemorySize, int seals = F_SEAL_SHRINK) {
    FileDescriptor memory(::memfd_create("test", MFD_ALLOW_SEALING));
    EXPECT_EQ(::ftruncate(memory.get(), size), 0);
    EXPECT_EQ(::fcntl(memory.get(), F_ADD_SEALS, seals), 0);
    return memory;
  }
  // Returns 0 if the mount refuses.
  static std::uint64_t RegisterBuffer(const FileDescriptor& file, const FileDescriptor& memory) {
    BufferRegistration registration{.descriptor = memory.get(), .capacity = kMiB};
    EXPECT_EQ(::ioctl(file.get(), kRegisterBufferIoctl, &registration), 0);
    return registration.buffer_id;
  }
  // Returns nullopt if the caller has no such buffer.
  static std::optional<TransferState> Transfer(const FileDescriptor& file, std::uint64_t buffer_id,
                                               std::uint32_t flags, std::size_t size = 4) {
    TransferMessage message{.flags = flags,
                            .buffer_id = buffer_id,
                            .file_id = GetAttributes(file).st_ino,
                            .size = size};
    if (::ioctl(file.get(), kTransferIoctl, &message) == 0) return message.state;
    EXPECT_EQ(errno, kUnknownBufferError);
    return std::nullopt;
  }
};

TEST_F(ShimProtocolTest, OnlyASealedMemfdOfTheCallerIsMapped) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  EXPECT_NE(RegisterBuffer(file, CreateMemory()), 0);
  EXPECT_EQ(RegisterBuffer(file, CreateMemory(kMemorySize, F_SEAL_GROW)), 0);
  EXPECT_EQ(RegisterBuffer(file, CreateMemory(kMemorySize - 1)), 0);
  EXPECT_EQ(RegisterBuffer(file, FileDescriptor()), 0);
  WriteWholeFile(cluster().GetScratchPath("local"), GenerateText(kMemorySize, 1));
  EXPECT_EQ(RegisterBuffer(file, OpenFile(cluster().GetScratchPath("local"), O_RDONLY)), 0);
  EXPECT_EQ(RegisterBuffer(file, file), 0);
}

TEST_F(ShimProtocolTest, TheDescriptorsAccessModeLimitsTransfers) {
  WriteWholeFile(GetPath("file"), "text");
  const FileDescriptor reader = OpenFile(GetPath("file"), O_RDONLY);
  const FileDescriptor writer = OpenFile(GetPath("file"), O_WRONLY);
  const FileDescriptor memory = CreateMemory();
  const std::uint64_t buffer_id = RegisterBuffer(reader, memory);
  EXPECT_EQ(Transfer(reader, buffer_id, kTransferWrites), TransferState::kRefused);
  EXPECT_EQ(Transfer(writer, buffer_id, 0), TransferState::kRefused);
  EXPECT_EQ(ReadAt(memory, sizeof(SharedBufferHeader), 4), std::string(4, '\0'));
  EXPECT_EQ(Transfer(reader, buffer_id, 0), TransferState::kDone);
  EXPECT_EQ(ReadAt(memory, sizeof(SharedBufferHeader), 4), "text");

  ASSERT_EQ(::fchmod(writer.get(), 04755), 0);
  EXPECT_EQ(Transfer(writer, buffer_id, kTransferWrites), TransferState::kRefused);
}

TEST_F(ShimProtocolTest, AUserCannotUseTheMemoryOfAnother) {
  if (::geteuid() != 0) GTEST_SKIP() << "changing the user needs root";
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor memory = CreateMemory();
  const std::uint64_t buffer_id = RegisterBuffer(file, memory);
  ChildProcess child([&] {
    if (::setuid(60'001) != 0) return 1;
    if (RegisterBuffer(file, memory) != 0) return 2;
    return Transfer(file, buffer_id, kTransferWrites) ? 3 : 0;
  });
  EXPECT_EQ(child.Wait(), 0);
}

TEST_F(ShimProtocolTest, ArbitraryMessagesAndChangingMemoryDoNoHarm) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor memory = CreateMemory();
  const std::array<std::uint64_t, 3> buffer_ids = {RegisterBuffer(file, memory),
                                                   RegisterBuffer(file, memory), 1};
  {
    const std::jthread modifier([&](const std::stop_token& token) {
      for (int seed = 0; !token.stop_requested(); ++seed) {
        WriteAt(memory, 0, GenerateText(kMemorySize, seed));
        ::fallocate(memory.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kMemorySize);
      }
    });
    constexpr std::array<std::uint64_t, 8> kValues = {0,        1,        47'008,    kMiB,
                                                      kMiB + 1, 5 * kMiB, INT64_MAX, UINT64_MAX};
    const std::uint64_t file_id = GetAttributes(file).st_ino;
    std::mt19937 random(1);
    const auto choose_value = [&] { return kValues[random() % kValues.size()]; };
    for (int index = 0; index < 2000; ++index) {
      TransferMessage message{.flags = random(),
                              .buffer_id = buffer_ids[random() % buffer_ids.size()],
                              .file_id = random() % 4 != 0 ? file_id : choose_value(),
                              .offset = choose_value(),
                              .size = choose_value(),
                              .deferred_signals = choose_value()};
      ASSERT_THAT(GetErrno(::ioctl(file.get(), kTransferIoctl, &message)),
                  ::testing::AnyOf(0, kUnknownBufferError))
          << index;
    }
  }
  const std::string text = GenerateText(12 * kMiB, 1);
  WriteAt(file, 0, text);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text);
}

}  // namespace
}  // namespace stripeflow::test
