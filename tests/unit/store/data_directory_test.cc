#include <fstream>

#include "support/index_damage.h"
#include "unit/store/data_directory_fixture.h"

namespace stripeflow::store_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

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

class DamagedIndexTest : public DataDirectoryTest {
 protected:
  // Leaves `chunks_` in a closed store, after `rotation_count` files that are deleted again.
  void WriteAndClose(FileId rotation_count) {
    ASSERT_OK(Restart());
    for (FileId file = 2; file < 2 + rotation_count; ++file) {
      ASSERT_OK(Write(MakeChunks(file, 200)));
      ASSERT_OK(RunTask(AppendRecord(*loop_, store(), MakeDeletion(file))));
    }
    ASSERT_OK(Write(chunks_));
    ASSERT_OK(RunTask(store().Close()));
    opened_ = {};
  }
  Status Verify() { return RunTask(VerifyFragments(store(), chunks_)); }

  const std::vector<PutFragment> chunks_ = MakeChunks(1, 100);
};

TEST_F(DamagedIndexTest, ADeletedIndexIsRebuilt) {
  WriteAndClose(0);
  fs::remove_all(path_ / "index");
  ASSERT_OK(Restart());
  EXPECT_FALSE(store().HasLostRecords());
  EXPECT_OK(Verify());
}

TEST_F(DamagedIndexTest, DamageThatOpeningFindsIsRepaired) {
  for (const char* name_part : {"MANIFEST", "CURRENT", ".sst"}) {
    SCOPED_TRACE(name_part);
    path_ = parent_.GetPath(name_part);
    WriteAndClose(0);
    // Of a table, opening reads the first block.
    test::DamageIndexFiles(path_, name_part, name_part[0] == '.' ? 8 : 2);
    ASSERT_OK(Restart());
    EXPECT_FALSE(store().HasLostRecords());
    EXPECT_OK(Verify());
    EXPECT_FALSE(fs::exists(path_ / "index.new"));
    EXPECT_ERROR(EBUSY, RunTask(OpenDataDirectory(*loop_, path_, options_)));
  }
}

TEST_F(DamagedIndexTest, DamageThatAQueryFindsStopsTheStoreAndIsRepairedByOpeningAgain) {
  // Enough entries for blocks that opening does not read.
  std::vector<PutFragment> fragments;
  for (Version version = 1; version <= 5000; ++version) {
    fragments.push_back(MakeFragment(2, version, {{version, 1}}));
  }
  ASSERT_OK(Restart());
  ASSERT_OK(Write(fragments));
  ASSERT_OK(RunTask(store().Close()));
  opened_ = {};
  test::DamageIndexFiles(path_, ".sst");
  ASSERT_OK(Restart());
  Status failure;
  store().SetFailureHandler([&](const Status& status) { failure = status; });
  EXPECT_ERROR(kIndexDamagedError, RunTask(VerifyFragments(store(), fragments)));
  EXPECT_ERROR(kIndexDamagedError, failure);
  ASSERT_OK(Restart());
  EXPECT_FALSE(store().HasLostRecords());
  EXPECT_OK(RunTask(VerifyFragments(store(), fragments)));
}

TEST_F(DamagedIndexTest, AfterSegmentsWereReusedOnlyAPermitDiscardsTheIndex) {
  WriteAndClose(4);
  test::DamageIndexFiles(path_, "MANIFEST");
  EXPECT_THAT(Open().message(), HasSubstr("the index cannot be rebuilt"));
  loss_permit_ = {kIdentity.cluster_id + 1, kIdentity.server_id};
  EXPECT_ERROR(EIO, Open());
  EXPECT_TRUE(fs::exists(path_ / "index/DAMAGED"));

  loss_permit_ = {kIdentity.cluster_id, kIdentity.server_id};
  // The loss is reported until the log continues, which it does only after the registration.
  for (int open_count = 0; open_count < 3; ++open_count) {
    ASSERT_OK(open_count == 0 ? Open() : Restart());
    EXPECT_TRUE(store().HasLostRecords());
  }
  ASSERT_OK(Write(chunks_));
  ASSERT_OK(Restart());
  EXPECT_FALSE(store().HasLostRecords());
  EXPECT_OK(Verify());
}

TEST_F(DamagedIndexTest, AScrubRepairsTheManifestAndReportsADamagedTable) {
  WriteAndClose(4);
  ASSERT_OK(Restart());
  for (const char* name_part : {"MANIFEST", "CURRENT"}) {
    test::DamageIndexFiles(path_, name_part);
    ASSERT_OK(RunTask(store().ScrubMetadata()));
    ASSERT_OK(Restart());
    EXPECT_OK(Verify());
  }
  test::DamageIndexFiles(path_, ".sst");
  EXPECT_THAT(RunTask(store().ScrubMetadata()).message(), HasSubstr("Corruption"));
}

TEST_F(DamagedIndexTest, AMissingLogIsAnEmptyDiskOnlyWithAPermit) {
  WriteAndClose(0);
  fs::remove(path_ / "log");
  EXPECT_THAT(Open().message(), HasSubstr("the log is missing"));
  loss_permit_.emplace();
  ASSERT_OK(Open());
  EXPECT_FALSE(store().GetIdentity().has_value());
}

}  // namespace
}  // namespace stripeflow::store_test
