// All pages that end with their own CRC32C have the same CRC32C.

#include <cstring>

#include "base/crc32c.h"
#include "store/log/commit_record.h"
#include "unit/store/simulated_store.h"

namespace stripeflow::store_test {
namespace {

ByteVector MakePage(std::uint64_t seed) {
  ByteVector page(kBlockSize);
  const SharedBytes contents = MakeData(seed, kBlockSize - sizeof(std::uint32_t));
  std::ranges::copy(contents.view, page.begin());
  const std::uint32_t crc = ComputeCrc32c(contents.view);
  std::memcpy(&page[contents.view.size()], &crc, sizeof(crc));
  return page;
}

// The parameter is the number of pages in the fragment.
class EmbeddedCrcTest : public StoreTest, public testing::WithParamInterface<std::size_t> {
 protected:
  // The disk then has another page instead of the fragment's first.
  void AppendWithLostWrite() {
    ByteVector data;
    for (std::size_t index = 0; index < GetParam(); ++index) {
      std::ranges::copy(MakePage(index), std::back_inserter(data));
    }
    put_.entry.fragment.crc = ComputeCrc32c(data);
    // The superblock records the first of two commits at once, and the second one later.
    ASSERT_OK(Append(MakeMark(2, 1)));
    ASSERT_OK(RunTask(CommitRecord(loop(), *store, put_, ShareBytes(data))));
    simulator::BlockDevice& log = drive.contents().log;
    log.Write(GetDiskOffset(put_), MakePage(99));
    log.Flush(log.last_write_id());
  }
  Status Read(IoPriority priority) {
    return RunTask(store->ReadData(GetAddress(put_), priority)).status();
  }

  PutFragment put_ = MakeFragment(1, 1, {{0, GetParam() * kBlockSize}});
};

TEST_P(EmbeddedCrcTest, RecoveryDiscardsATornBatch) {
  AppendWithLostWrite();
  LosePowerAndIndexUpdates({});
  ASSERT_OK(Restart());
  EXPECT_ERROR(ENOENT, Verify(put_));
}

TEST_P(EmbeddedCrcTest, AReadDetectsALostWriteAlsoAfterCleaning) {
  AppendWithLostWrite();
  EXPECT_ERROR(EIO, Read(IoPriority::kForeground));
  EXPECT_ERROR(EIO, Read(IoPriority::kBackground));
  const DataAddress address = GetAddress(put_);
  for (Version version = 1; GetAddress(put_) == address; ++version) {
    for (int count = 0; count < (version == 1 ? 32 : 2); ++count) ASSERT_OK(Append(MakeMark(2, 1)));
    ASSERT_OK(Append(MakeFragment(2, version, {{0, kChunkSize}})));
  }
  EXPECT_ERROR(EIO, Read(IoPriority::kForeground));
}

INSTANTIATE_TEST_SUITE_P(PageCounts, EmbeddedCrcTest, testing::Values(1, 2));

}  // namespace
}  // namespace stripeflow::store_test
