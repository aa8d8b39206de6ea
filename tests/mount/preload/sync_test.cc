#include <fcntl.h>

#include "mount/support/mapped_file_fixture.h"

namespace stripeflow::test {
namespace {

using SyncTest = MappedFileTest;

TEST_F(SyncTest, SyncfsSavesTheMappedStoresOfEachFile) {
  WriteAt(file_, 0, "old");
  WriteWholeFile(GetPath("second"), "old");
  SharedMapping first(file_, 3, kReadWrite);
  SharedMapping second(OpenFile(GetPath("second")), 3, kReadWrite);
  for (const bool uses_directory : {false, true}) {
    const FileDescriptor directory = OpenFile(GetPath(""), O_RDONLY);
    const std::string text = uses_directory ? "two" : "one";
    first.Store(0, text);
    second.Store(0, text);
    ASSERT_EQ(::syncfs((uses_directory ? directory : file_).get()), 0);
    EXPECT_EQ(ReadAt(other_, 0, 3), text);
    EXPECT_EQ(ReadWholeFile(GetSecondPath("second")), text);
  }
}

TEST_F(SyncTest, SyncFileRangeSavesMappedStores) {
  WriteAt(file_, 0, "old");
  SharedMapping mapping(file_, 3, kReadWrite);
  mapping.Store(0, "new");
  ASSERT_EQ(
      ::sync_file_range(file_.get(), 0, 0, SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER), 0);
  EXPECT_EQ(ReadAt(other_, 0, 3), "new");
}

TEST_F(SyncTest, SyncfsSavesBufferedWrites) {
  TestMount mount(cluster(), {"--write-behind"});
  const FileDescriptor file = OpenFile(mount.GetPath("next"));
  WriteAt(file, 0, "new");
  ASSERT_EQ(::syncfs(file.get()), 0);
  mount.Kill();
  EXPECT_EQ(ReadWholeFile(GetSecondPath("next")), "new");
  EXPECT_EQ(::rename(GetSecondPath("next").c_str(), GetSecondPath("state").c_str()), 0);
}

}  // namespace
}  // namespace stripeflow::test
