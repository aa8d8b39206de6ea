#include "mount/support/mapped_file_fixture.h"

namespace stripeflow::test {
namespace {

// The home gives the write-back its version and stores its data, but its parity has to wait.
class TimedOutWriteBackTest : public WriteBehindFixture {
  Arguments GetMountArguments() const override { return {}; }
};

TEST_F(TimedOutWriteBackTest, ItsLateArrivalReplacesNoLaterStoreOfTheOldOrTheNewBytes) {
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs backing files";
  constexpr std::size_t kSize = 16 * kKiB;
  std::string expected(kSize, 'a');
  const TestMount mount(cluster(), {"--timeout", "10s", "--stripe-count", "1"});
  const FileDescriptor file = OpenFile(mount.GetPath("file"));
  WriteAt(file, 0, expected);
  const ProcessName parity_server = FindParityServer("file");
  SharedMapping mapping(file, kSize, PROT_READ | PROT_WRITE);
  ASSERT_TRUE(mapping.GetText() == expected);
  cluster().Pause(parity_server);
  mapping.Store(0, std::string(kSize, 'b'));
  EXPECT_EQ(mapping.Synchronize(), EIO);
  cluster().Resume(parity_server);

  for (std::size_t offset = 0; offset < kSize; offset += 4096) expected[offset] = 'b';
  mapping.Store(0, expected);
  ASSERT_EQ(mapping.Synchronize(), 0);
  EXPECT_FALSE(WaitUntil([&] { return ReadWholeFile(GetSecondPath("file")) != expected; }, 2s));
}

}  // namespace
}  // namespace stripeflow::test
