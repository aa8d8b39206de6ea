// Opens the committed samples of released disk formats. They are never generated again.

#include <map>
#include <set>

#include "unit/store/data_directory_fixture.h"
#include "unit/store/sample_store.h"

namespace stripeflow::store_test {
namespace {

constexpr std::size_t kListLimit = 1000;

// What a store holds after a sequence of records, none of which replaces another.
struct Contents {
  struct File {
    FileState state;
    std::map<FragmentKey, PutFragment> fragments;
    std::map<GroupId, PutGroup> groups;
  };

  void Add(const std::vector<Record>& records) {
    for (const Record& record : records)
      std::visit([this](const auto& one) { Apply(one); }, record);
  }
  void Apply(const PutFragment& put) {
    files[put.file].fragments[put.entry.fragment.GetKey()] = put;
  }
  void Apply(const PutGroup& put) { files[put.file].groups[put.group.id] = put; }
  void Apply(const FreeFragment& record) { files[record.file].fragments.erase(record.key); }
  void Apply(const FreeGroup& record) { files[record.file].groups.erase(record.group); }
  void Apply(const SetVariable& record) { variables[record.variable] = record.value; }
  static void Apply(const PutPeerPositions& /*record*/) {}
  void Apply(const RecreateFile& record) { files[record.file] = {.state = record.update}; }
  void Apply(const UpdateFile& record) {
    File& file = files[record.file];
    file.state.Merge(record.update);
    if (file.state.is_deleted) file = {.state = file.state};
  }

  std::map<FileId, File> files;
  std::map<Variable, std::uint64_t> variables;
};

// The parameter is the format version.
class SampleTest : public DataDirectoryTest, public testing::WithParamInterface<int> {
 protected:
  void Extract(const char* suffix) {
    const std::string name = fmt::format("store_v{}{}.tar.gz", GetParam(), suffix);
    std::filesystem::create_directories(path_);
    const std::filesystem::path archive = std::filesystem::path(SAMPLE_DIRECTORY) / name;
    ASSERT_TRUE(test::IsOk(test::RunCommand({"tar", "-xf", archive, "-C", path_})));
    options_ = kSampleOptions;
    incarnation_ = 2;
  }

  void VerifyStore() {
    ASSERT_OK(Restart());
    EXPECT_EQ(store().GetIdentity(), kIdentity);
    EXPECT_FALSE(store().HasLostRecords());
    for (const auto& [variable, value] : expected_.variables) {
      EXPECT_EQ(store().GetVariable(variable), value);
    }
    const auto listings = test::GetValue(RunTask(store().ListFiles(0, kListLimit)));
    EXPECT_EQ(listings.size(), expected_.files.size());
    for (const FileListing& listing : listings) {
      SCOPED_TRACE(testing::Message() << "file=" << listing.file);
      const Contents::File& file = expected_.files.at(listing.file);
      EXPECT_EQ(listing.state, file.state);
      VerifyFragmentsOfFile(listing.file, file);
      VerifyGroupsOfFile(listing.file, file);
    }
    const FileState state = test::GetValue(RunTask(store().GetFileState(kCheckpointedFile)));
    EXPECT_EQ(state.GetSize(), 12345);
    EXPECT_EQ(state.GetTruncateRevision(), 6);
  }

  void VerifyFragmentsOfFile(FileId id, const Contents::File& file) {
    const auto listed = test::GetValue(RunTask(store().ListFragments(id, {}, kListLimit)));
    EXPECT_EQ(listed.size(), file.fragments.size());
    for (const StoredFragment& stored : listed) {
      const Fragment& fragment = stored.entry.fragment;
      const PutFragment& put = file.fragments.at(fragment.GetKey());
      EXPECT_EQ(Encode(stored.entry), Encode(put.entry));
      if (put.entry.state == FragmentState::kStored) {
        EXPECT_OK(RunTask(VerifyFragment(store(), put)));
      }
      for (const Extent& extent : fragment.extents) {
        const auto found = RunTask(store().FindFragments(id, fragment.home, {extent}));
        EXPECT_EQ(test::GetValue(found).fragments.size(), 1);
      }
    }
  }

  void VerifyGroupsOfFile(FileId id, const Contents::File& file) {
    const auto listed = test::GetValue(RunTask(store().ListGroups(id, 0, kListLimit)));
    EXPECT_EQ(listed.size(), file.groups.size());
    std::set<ByteVector> members;
    for (const StoredGroup& stored : listed) {
      const PutGroup& put = file.groups.at(stored.group.id);
      EXPECT_EQ(Encode(stored.group), Encode(put.group));
      EXPECT_OK(RunTask(VerifyGroup(store(), put)));
      for (const GroupMember& member : put.group.members) {
        members.insert(Encode(StoredMember{put.group.id, member}));
        EXPECT_GE(store().GetMaxMemberPosition(member.fragment.home), member.home_position);
      }
    }
    for (const auto& member : test::GetValue(RunTask(store().ListMembers(id, {}, 0, kListLimit)))) {
      EXPECT_EQ(members.erase(Encode(member)), 1);
    }
    EXPECT_TRUE(members.empty());
  }

  // Fills the log twice with records that die at once, so that the sample's segments are cleaned.
  void VerifyStoreAfterCleaning() {
    for (Version version = 1; version <= options_.capacity / kBlockSize; ++version) {
      const PutFragment put = MakeFragment(999, version, {{version, 1}});
      std::vector<Record> records = {put, FreeFragment{put.file, put.entry.fragment.GetKey()}};
      // A survivor in each segment keeps the new ones from becoming free without cleaning.
      if (version % 4 == 0) records.pop_back();
      expected_.Add(records);
      for (const Record& record : records)
        ASSERT_OK(RunTask(AppendRecord(*loop_, store(), record)));
    }
    EXPECT_GT(store().GetStatistics().cleaned_bytes, 0);
    VerifyStore();
  }

  Contents expected_;
};

class CrashedSampleTest : public SampleTest {
 protected:
  void SetUp() override {
    Extract("");
    expected_.Add(MakeSampleRecords(kCheckpointedFile));
    expected_.Add(MakeSampleRecords(kReplayedFile));
  }
};

TEST_P(CrashedSampleTest, OpensWholeAndAcceptsWrites) {
  VerifyStore();
  EXPECT_FALSE(store().WasClosedCleanly());
  VerifyStoreAfterCleaning();
}

TEST_P(CrashedSampleTest, IsRebuiltFromItsLog) {
  std::filesystem::remove_all(path_ / "index");
  VerifyStore();
}

TEST_P(SampleTest, AStoreWithCleanedSegmentsOpensWholeAndAcceptsWrites) {
  Extract("_cleaned");
  expected_.Add(MakeCleanedSampleRecords(GetParam()));
  VerifyStore();
  EXPECT_TRUE(store().WasClosedCleanly());
  VerifyStoreAfterCleaning();
}

INSTANTIATE_TEST_SUITE_P(Format, SampleTest, testing::Values(1, 2, 3, 4, 5));
INSTANTIATE_TEST_SUITE_P(Format, CrashedSampleTest, testing::Values(1, 2, 3, 4, 5));

}  // namespace
}  // namespace stripeflow::store_test
