#include <linux/capability.h>
#include <sys/stat.h>

#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

constexpr std::uint32_t kOwner = 1001;
constexpr std::uint32_t kOther = 1002;
constexpr std::uint32_t kGroup = 2001;

Caller MakeCaller(std::uint32_t uid) { return {.uid = uid, .gid = uid}; }

class PermissionTest : public MetaFixture {
 protected:
  PermissionTest() { StartServers(2); }

  FileInfo CreateOwned(const std::string& path, FileType type, std::uint32_t mode,
                       std::uint32_t uid = kOwner) {
    return Call(CreateRequest{
                    .path = {.path = path}, .type = type, .mode = mode, .uid = uid, .gid = kGroup})
        ->file;
  }
  int CreateAs(const Caller& caller, const std::string& path) {
    return GetCode(CreateRequest{.path = {.path = path}, .uid = caller.uid, .caller = caller});
  }
  int RemoveAs(const Caller& caller, const std::string& path) {
    const RemoveRequest request{.path = {.path = path}, .caller = caller};
    return RunTask(client_->meta.Remove(request, GetDeadline())).status().code();
  }
  int RenameAs(const Caller& caller, const std::string& source, const std::string& target) {
    const RenameRequest request{
        .source = {.path = source}, .target = {.path = target}, .caller = caller};
    return RunTask(client_->meta.Rename(request, GetDeadline())).status().code();
  }
  Result<FileInfo> SetAttributes(const SetAttributesRequest& request) {
    return RunTask(client_->meta.SetAttributes(request, GetDeadline()));
  }
};

TEST_F(PermissionTest, AStickyDirectoryProtectsEntriesFromOtherUsers) {
  CreateOwned("/d", FileType::kDirectory, 01777, /*uid=*/7);
  CreateOwned("/d/f", FileType::kRegular, 0666);
  const Caller other = MakeCaller(kOther);
  ASSERT_EQ(CreateAs(other, "/d/own"), 0);
  EXPECT_EQ(RemoveAs(other, "/d/f"), EPERM);
  EXPECT_EQ(RenameAs(other, "/d/own", "/d/f"), EPERM);
  EXPECT_EQ(RenameAs(other, "/d/f", "/d/g"), EPERM);
  EXPECT_EQ(RenameAs(MakeCaller(kOwner), "/d/f", "/d/g"), 0);
  EXPECT_EQ(RemoveAs(MakeCaller(7), "/d/g"), 0);
}

TEST_F(PermissionTest, ChangingEntriesNeedsWritePermission) {
  CreateOwned("/d", FileType::kDirectory, 0775);
  CreateOwned("/d/f", FileType::kRegular, 0666);
  CreateOwned("/open", FileType::kDirectory, 0777);
  CreateOwned("/open/sub", FileType::kDirectory, 0755);
  Caller other = MakeCaller(kOther);
  ASSERT_EQ(CreateAs(other, "/own"), 0);
  EXPECT_EQ(CreateAs(other, "/d/new"), EACCES);
  EXPECT_EQ(CreateAs(other, "/d/f"), EEXIST);
  EXPECT_EQ(RemoveAs(other, "/d/f"), EACCES);
  EXPECT_EQ(RenameAs(other, "/d/f", "/f"), EACCES);
  EXPECT_EQ(RenameAs(other, "/own", "/d/new"), EACCES);
  EXPECT_EQ(RenameAs(other, "/open/sub", "/sub"), EACCES);
  EXPECT_EQ(RenameAs(other, "/open/sub", "/open/renamed"), 0);
  other.supplementary_groups = {kGroup};
  EXPECT_EQ(RenameAs(other, "/own", "/d/f"), 0);
}

TEST_F(PermissionTest, ACreateAfterALookupSeesAnotherServicesChangeOfMode) {
  const FileId directory = CreateOwned("/d", FileType::kDirectory, 0777).id;
  const auto user = StartClient("user", /*service_index=*/0);
  const auto owner = StartClient("owner", /*service_index=*/1);
  const auto create = [&](const std::string& name) {
    std::ignore = RunTask(user->meta.Call(LookupRequest{{directory, name}}, GetDeadline()));
    return CreateRequest{.path = {directory, name}, .caller = MakeCaller(kOther)};
  };
  ASSERT_TRUE(RunTask(user->meta.Call(create("first"), GetDeadline())).ok());
  const CreateRequest request = create("second");
  const SetAttributesRequest update{.file = directory, .mode = 0755};
  ASSERT_TRUE(RunTask(owner->meta.SetAttributes(update, GetDeadline())).ok());
  EXPECT_EQ(RunTask(user->meta.Call(request, GetDeadline())).status().code(), EACCES);
}

TEST_F(PermissionTest, CapabilitiesApplyOnlyToMappedOwners) {
  CreateOwned("/f", FileType::kRegular, 0600);
  Caller caller = MakeCaller(kOther);
  caller.capabilities = 1 << CAP_FOWNER;
  caller.mapped_uids = {{kOther, 1}};
  caller.mapped_gids = {{kGroup, 1}};
  EXPECT_EQ(RemoveAs(caller, "/f"), EPERM);
  caller.mapped_uids = {{kOwner, 2}};
  EXPECT_EQ(RemoveAs(caller, "/f"), 0);
}

TEST_F(PermissionTest, AttributesChangeOnlyAsLinuxAllows) {
  const FileId id = CreateOwned("/f", FileType::kRegular, 04666).id;
  const auto set_as = [&](std::uint32_t uid, SetAttributesRequest request) {
    request.file = id;
    request.caller = MakeCaller(uid);
    return SetAttributes(request).status().code();
  };
  EXPECT_EQ(set_as(kOther, {.mode = 0777}), EPERM);
  EXPECT_EQ(set_as(kOther, {.mode = 0666}), 0);
  EXPECT_EQ(set_as(kOther, {.modification_time_ns = 5}), EPERM);
  EXPECT_EQ(set_as(kOther, {.modification_time_ns = 5, .has_current_times = true}), 0);
  EXPECT_EQ(set_as(kOwner, {.uid = kOther}), EPERM);
  EXPECT_EQ(set_as(kOwner, {.gid = kOther}), EPERM);
  EXPECT_EQ(set_as(kOwner, {.mode = 02755}), 0);
  EXPECT_EQ(LookUp("/f")->mode, 0755);
  EXPECT_EQ(set_as(kOther, {.modification_time_ns = 6, .has_current_times = true}), EACCES);
  EXPECT_EQ(set_as(kOwner, {.gid = kOwner}), 0);
}

}  // namespace
}  // namespace stripeflow::meta
