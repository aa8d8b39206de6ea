#include "store/data_directory.h"

#include <fstream>

#include "net/epoll_loop.h"
#include "support/test_helpers.h"
#include "unit/store/sample_store.h"
#include "unit/store/simulated_store.h"

namespace stripeflow::store_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// Uses real files, threads and RocksDB.
class DataDirectoryTest : public testing::Test {
 protected:
  Status Open() {
    opened_ = {};
    SF_ASSIGN_OR_RETURN(opened_, loop_->RunTask(OpenDataDirectory(*loop_, path_, options_)));
    return {};
  }
  Status Restart() {
    SF_RETURN_IF_ERROR(Open());
    return loop_->RunTask(store().Start(kIdentity, ++incarnation_));
  }
  template <typename T>
  T RunTask(Task<T> task) {
    return loop_->RunTask(std::move(task));
  }
  Store& store() const { return *opened_.store; }

  Status Write(const std::vector<PutFragment>& fragments) {
    return RunTask(AppendRecords(*loop_, store(), {fragments.begin(), fragments.end()}));
  }
  void WriteAndClose() {
    ASSERT_OK(Restart());
    ASSERT_OK(Write(MakeChunks(1, 100)));
    ASSERT_OK(RunTask(store().Close()));
    opened_ = {};
  }
  // Flips a bit in the middle of each file of the index whose name contains `name_part`.
  void DamageIndexFiles(std::string_view name_part) const {
    for (const fs::directory_entry& entry : fs::directory_iterator(path_ / "index")) {
      if (entry.path().filename().string().find(name_part) == std::string::npos) continue;
      std::fstream file(entry.path(), std::ios::in | std::ios::out | std::ios::binary);
      const auto offset = static_cast<std::streamoff>(entry.file_size() / 2);
      const int value = file.seekg(offset).get();
      file.seekp(offset).put(static_cast<char>(value ^ 1));
    }
  }

  const test::TemporaryDirectory parent_;
  fs::path path_ = parent_.GetPath("server/data");
  StoreOptions options_ = {
      .capacity = 32 * kSegmentSize, .chunk_size = kChunkSize, .segment_size = kSegmentSize};
  const std::unique_ptr<EpollLoop> loop_ = test::GetValue(EpollLoop::Create());
  DirectoryStore opened_;
  Incarnation incarnation_ = 0;
};

TEST_F(DataDirectoryTest, KeepsRecordsThroughRecyclingAndCrashes) {
  for (FileId file = 1; file <= 8; ++file) {
    ASSERT_OK(Restart());
    if (file > 1) {
      EXPECT_OK(RunTask(VerifyFragments(store(), MakeChunks(file - 1, 150))));
    }
    ASSERT_OK(Write(MakeChunks(file, 150)));
    ASSERT_OK(RunTask(AppendRecord(*loop_, store(), MakeDeletion(file - 1))));
  }
}

TEST_F(DataDirectoryTest, OnlyOneStoreHoldsADirectory) {
  ASSERT_OK(Open());
  const Status status = RunTask(OpenDataDirectory(*loop_, path_, options_)).status();
  EXPECT_ERROR(EBUSY, status);
  EXPECT_THAT(status.message(), HasSubstr(path_));
  EXPECT_EQ(fs::status(path_).permissions(), fs::perms::owner_all);
}

TEST_F(DataDirectoryTest, ACopyHasTheSameIdentityButAnotherLockId) {
  ASSERT_OK(Restart());
  const std::string lock_id = opened_.lock_id;
  ASSERT_OK(Open());
  EXPECT_EQ(opened_.lock_id, lock_id);
  opened_ = {};
  fs::copy(path_, parent_.GetPath("copy"), fs::copy_options::recursive);
  path_ = parent_.GetPath("copy");
  ASSERT_OK(Open());
  EXPECT_EQ(store().GetIdentity(), kIdentity);
  EXPECT_NE(opened_.lock_id, lock_id);
}

TEST_F(DataDirectoryTest, RefusesAPathThatIsAFile) {
  path_ = parent_.GetPath("file");
  std::ofstream(path_) << "text";
  EXPECT_THAT(Open().message(), HasSubstr("Not a directory"));
}

TEST_F(DataDirectoryTest, RefusesADeletedIndex) {
  WriteAndClose();
  fs::remove_all(path_ / "index");
  EXPECT_THAT(Open().message(), HasSubstr("the index is missing"));
}

TEST_F(DataDirectoryTest, ADamagedIndexIsAnErrorAndNeverAHole) {
  for (const char* name_part : {".sst", "MANIFEST"}) {
    fs::remove_all(path_);
    WriteAndClose();
    DamageIndexFiles(name_part);
    Status status = Open();
    if (status.ok()) status = RunTask(VerifyFragments(store(), MakeChunks(1, 100)));
    EXPECT_ERROR(EIO, status) << name_part;
    opened_ = {};
  }
}

TEST_F(DataDirectoryTest, OpensTheSampleOfFormatVersion1) {
  fs::create_directories(path_);
  const fs::path archive = fs::path(SAMPLE_DIRECTORY) / "store_v1.tar.gz";
  ASSERT_TRUE(test::IsOk(test::RunCommand({"tar", "-xf", archive, "-C", path_})));
  options_ = kSampleOptions;
  ASSERT_OK(Open());
  EXPECT_EQ(store().GetIdentity(), kIdentity);
  EXPECT_FALSE(store().HasLostRecords());
  EXPECT_EQ(store().GetVariable(Variable::kEventRevision), kReplayedFile);
  for (const FileId file : {kCheckpointedFile, kReplayedFile}) {
    const std::vector<Record> records = MakeSampleRecords(file);
    EXPECT_OK(RunTask(VerifyFragments(
        store(), {std::get<PutFragment>(records[0]), std::get<PutFragment>(records[1])})));
    EXPECT_OK(RunTask(VerifyGroup(store(), std::get<PutGroup>(records[2]))));
    EXPECT_EQ(RunTask(store().ListFragments(file, {}, 10))->size(), 3);
    EXPECT_EQ(RunTask(store().ListMembers(file, {}, 0, 10))->size(), 2);
    const Result<RangeSnapshot> found = RunTask(store().FindFragments(file, kHome, {{kGiB, 1}}));
    EXPECT_EQ(found->fragments.size(), 1);
    EXPECT_EQ(found->state.GetSize(), 12345);
    EXPECT_EQ(found->state.GetTruncateRevision(), 6);
    EXPECT_TRUE(RunTask(store().GetFileState(file + 100))->is_deleted);
  }
}

}  // namespace
}  // namespace stripeflow::store_test
