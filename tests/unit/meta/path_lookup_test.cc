#include "meta/key_value/leased_store.h"
#include "protocol/meta_path_messages.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PathLookupTest : public MetaFixture {
 protected:
  void SetUp() override {
    StartServers(3);
    client_ = StartClient("writer", 0);
    ASSERT_TRUE(Create("/a", FileType::kDirectory).ok());
    ASSERT_TRUE(Create("/a/b", FileType::kDirectory).ok());
    ASSERT_TRUE(Create("/a/b/file").ok());
    ASSERT_TRUE(Create("/a/link", FileType::kSymlink, "b").ok());
  }

  LookupPathReply LookUpNames(std::vector<std::string> names, std::string sibling_name = "") {
    return *Call(LookupPathRequest{kRootDirectoryId, std::move(names), std::move(sibling_name)});
  }
  std::vector<std::string> ListFoundNames(std::vector<std::string> names) {
    std::vector<std::string> found_names;
    for (const FileInfo& file : LookUpNames(std::move(names)).files)
      found_names.push_back(file.name);
    return found_names;
  }
};

TEST_F(PathLookupTest, EndsAtAnAbsentNameAndFollowsNoSymlink) {
  EXPECT_THAT(ListFoundNames({"a", "b", "file"}), ElementsAre("a", "b", "file"));
  EXPECT_THAT(ListFoundNames({"a", "absent", "b"}), ElementsAre("a"));
  EXPECT_THAT(ListFoundNames({"a", "link", "file"}), ElementsAre("a", "link"));
  EXPECT_THAT(ListFoundNames({"absent"}), IsEmpty());
  EXPECT_EQ(Encode(LookUpNames({"a", "b", "file"}).files[1]), Encode(*LookUp("/a/b")));
}

TEST_F(PathLookupTest, FindsTheSiblingOnlyInTheLastDirectory) {
  EXPECT_EQ(LookUpNames({"a", "b", "absent"}, "file").sibling.value().name, "file");
  EXPECT_FALSE(LookUpNames({"a", "b", "file"}, "absent").sibling);
  EXPECT_FALSE(LookUpNames({"a", "absent", "file"}, "link").sibling);
}

TEST_F(PathLookupTest, ReturnsTheBaseOnRequest) {
  const FileId id = LookUp("/a/b/file")->id;
  const LookupPathRequest request{.base = id, .includes_base = true};
  EXPECT_EQ(Call(request)->base.value().id, id);
  ASSERT_EQ(Remove("/a/b/file"), 0);
  EXPECT_EQ(GetCode(request), ESTALE);
}

TEST_F(PathLookupTest, RefusesMalformedNames) {
  for (const char* name : {"", ".", "..", "a/b"})
    EXPECT_EQ(GetCode(LookupPathRequest{kRootDirectoryId, {name}}), EINVAL) << name;
  const std::vector<std::string> names(LookupPathRequest::kMaxNameCount + 1, "a");
  EXPECT_EQ(GetCode(LookupPathRequest{kRootDirectoryId, names}), EINVAL);
  EXPECT_EQ(GetCode(LookupPathRequest{kRootDirectoryId, {std::string(kMaxNameSize + 1, 'a')}}),
            ENAMETOOLONG);
}

// The first lookups give the service the exclusive lease.
TEST_F(PathLookupTest, ALoneServicePassesOnALeaseThatOutlastsNoChange) {
  Revision last_revision = 0;
  for (int round = 0; round < 5; ++round) {
    LookupPathReply reply;
    TimePoint expiry;
    const TimePoint deadline = simulator_.Now() + 5s;
    while (reply.lease_duration_us * 1us < LeasedStore::kTerm / 2) {
      const TimePoint send_time = simulator_.Now();
      ASSERT_LT(send_time, deadline);
      reply = LookUpNames({"a"});
      expiry = send_time + reply.lease_duration_us * 1us;
    }
    EXPECT_GT(reply.lease_revision, std::exchange(last_revision, reply.lease_revision));
    ASSERT_TRUE(Create(fmt::format("/a/{}", round)).ok());
    EXPECT_GE(simulator_.Now(), expiry);
  }
}

TEST_F(PathLookupTest, TheExclusiveLeaseIsNotPassedOn) {
  for (int round = 0; round < 300; ++round) {
    ASSERT_TRUE(Create(fmt::format("/a/{}", round)).ok());
    for (int count = 0; count < 5; ++count) ASSERT_EQ(LookUpNames({"a"}).lease_revision, 0);
  }
}

}  // namespace
}  // namespace stripeflow::meta
