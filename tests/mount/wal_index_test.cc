// SQLite's readers trust the header of the mapped WAL index without excluding its writer.

#include <future>

#include "mount/support/mapped_file_fixture.h"
#include "mount/support/relayed_mount.h"

namespace stripeflow::test {
namespace {

constexpr std::size_t kIndexSize = 32 * kKiB;

// The parameter is the offset of the entries.
class WalIndexTest : public MappedFileTest, public ::testing::WithParamInterface<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Offsets, WalIndexTest, ::testing::Values(200, 4 * kKiB, 16 * kKiB));

TEST_P(WalIndexTest, AnotherHostSeesTheHeaderOnlyAfterTheEntries) {
  const RelayedMount relayed(cluster());
  const FileDescriptor file = OpenFile(relayed.mount.GetPath("database-shm"));
  WriteAt(file, 0, std::string(kIndexSize, '\0'));
  SharedMapping writer(file, kIndexSize, kReadWrite);
  const FileDescriptor other = OpenFile(GetSecondPath("database-shm"));
  SharedMapping reader(other, kIndexSize, kReadWrite);
  ASSERT_EQ(reader.GetText(), writer.GetText());

  // The write-back of so many small changes needs the metadata service.
  std::string entries(3000, '\0');
  for (std::size_t index = 1; index < entries.size(); index += 2) entries[index] = 'e';
  writer.Store(GetParam(), entries);
  writer.Store(0, "h");
  relayed.relay->SetCondition(check::kBlockedLink);
  auto visible_entries = std::async(std::launch::async, [&] {
    const auto deadline = std::chrono::steady_clock::now() + 1min;
    const volatile char* const header = reader.data();
    while (*header != 'h' && std::chrono::steady_clock::now() < deadline) std::this_thread::yield();
    return std::string(reader.GetText().substr(GetParam(), entries.size()));
  });
  auto error = std::async(std::launch::async, [&] { return writer.Synchronize(); });
  visible_entries.wait_for(500ms);
  relayed.relay->SetCondition({});
  EXPECT_EQ(error.get(), 0);
  EXPECT_TRUE(visible_entries.get() == entries);
  EXPECT_EQ(reader.GetText()[0], 'h');
}

using BufferedWalTest = WriteBehindFixture;

// A store to the index can announce each write as soon as it has returned.
TEST_F(BufferedWalTest, TheDatabaseAndItsLogAreNotBufferedWhileTheIndexIsOpen) {
  const FileDescriptor database = OpenFile(GetPath("database"));
  const FileDescriptor log = OpenFile(GetPath("database-wal"));
  const FileDescriptor index = OpenFile(GetPath("database-shm"));
  const FileDescriptor other_database = OpenFile(GetSecondPath("database"), O_RDONLY);
  const FileDescriptor other_log = OpenFile(GetSecondPath("database-wal"), O_RDONLY);
  for (const std::string text : {"1", "2", "3"}) {
    WriteAt(log, 0, text);
    EXPECT_EQ(ReadAt(other_log, 0, 1), text);
    WriteAt(database, 0, text);
    EXPECT_EQ(ReadAt(other_database, 0, 1), text);
  }
}

}  // namespace
}  // namespace stripeflow::test
