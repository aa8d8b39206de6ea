// With async I/O, the mount cannot tell which memory a read fills.

#include "mount/support/asynchronous_io.h"
#include "mount/support/mapped_file_fixture.h"

namespace stripeflow::test {
namespace {

class AsynchronousReadTest : public MappedFileTest {
 protected:
  void SetUp() override {
    if (!SupportsAsyncIo() || !IsAvailable(IoInterface::kLibaio)) GTEST_SKIP() << "no async I/O";
    MappedFileTest::SetUp();
  }
  Arguments GetMountArguments() const override { return {"--async-io"}; }
};

TEST_F(AsynchronousReadTest, ItFailsNoMsyncOfAFileThatItsProcessDoesNotMap) {
  WriteAt(file_, 0, "old");
  WriteWholeFile(GetPath("input"), "input");
  const ProcessName home = FindHome("file", 0);
  // It starts before the mapping exists, and reads once "start" exists.
  ChildProcess reader([&] {
    const FileDescriptor input = OpenFile(GetPath("input"), O_RDWR | O_DIRECT);
    const SharedMapping own_mapping(input, 1, kReadWrite);
    WriteWholeFile(cluster().GetScratchPath("mapped"), "");
    while (::access(cluster().GetScratchPath("start").c_str(), F_OK) != 0)
      std::this_thread::sleep_for(10ms);
    std::array<char, 5> buffer{};
    for (int count = 0; count < 10; ++count) ReadWith(IoInterface::kLibaio, input, 0, buffer);
    return 0;
  });
  ASSERT_TRUE(WaitUntil([&] { return ::unlink(cluster().GetScratchPath("mapped").c_str()) == 0; }));
  // The exit of the reader would take a failure of `file_`, which it has inherited.
  const FileDescriptor file = OpenFile(GetPath("file"));
  SharedMapping mapping(file, 3, kReadWrite);
  mapping.Store(0, "mid");
  cluster().Pause(home);
  std::this_thread::sleep_for(1500ms);  // The mount drops the page after 0.5 s.
  cluster().Resume(home);
  mapping.Store(0, "new");
  WriteWholeFile(cluster().GetScratchPath("start"), "");
  ASSERT_EQ(reader.Wait(), 0);
  EXPECT_EQ(mapping.Synchronize(), 0);
}

}  // namespace
}  // namespace stripeflow::test
