#include <sys/stat.h>

#include "protocol/meta_create_messages.h"
#include "protocol/migration_messages.h"
#include "protocol/permissions.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

using testing::ElementsAre;

constexpr std::uint32_t kOwner = 1001;
constexpr std::uint32_t kUser = 1002;
constexpr std::uint32_t kOwningGroup = 2001;
constexpr std::uint32_t kGroup = 2002;

// user::rwx user:kUser:rwx group::--- group:kGroup:r-x mask::rwx other::---
Acl MakeProjectAcl() {
  return {0770,
          {{AclTag::kUser, 7, kUser}, {AclTag::kOwningGroup, 0}, {AclTag::kGroup, 5, kGroup}}};
}

class ExtendedAttributeTest : public MetaFixture {
 protected:
  ExtendedAttributeTest() { StartServers(4); }

  FileInfo CreateOwned(const std::string& path, FileType type, std::uint32_t mode) {
    const CreateRequest request{.path = {.path = path},
                                .type = type,
                                .mode = mode,
                                .umask = 022,
                                .uid = kOwner,
                                .gid = kOwningGroup};
    return Call(request)->file;
  }
  int SetAttribute(const SetExtendedAttributeRequest& request) {
    return RunTask(client_->meta.SetExtendedAttribute(request, GetDeadline())).status().code();
  }
  int SetAcl(FileId file, std::string_view name, const Acl& acl,
             std::optional<Caller> caller = {}) {
    return SetAttribute(
        {.file = file, .name = std::string(name), .value = FormatAcl(acl), .caller = caller});
  }
  ExtendedAttributes ListAttributes(FileId file) {
    return Call(GetExtendedAttributesRequest{file})->attributes;
  }
};

TEST_F(ExtendedAttributeTest, UserAttributesHaveALimitAndEndWithTheirFile) {
  const FileId file = Create("/file")->id;
  const std::string value(kMaxUserAttributeBytes - 8 - 6, 'v');
  EXPECT_EQ(SetAttribute({file, "user.a", value + "v"}), ENOSPC);
  EXPECT_EQ(SetAttribute({.file = file, .name = "user.a", .value = "", .must_replace = true}),
            ENODATA);
  ASSERT_EQ(SetAttribute({file, "user.a", value}), 0);
  EXPECT_EQ(SetAttribute({.file = file, .name = "user.a", .value = "", .must_create = true}),
            EEXIST);
  EXPECT_EQ(SetAttribute({file, "user.b", ""}), ENOSPC);
  EXPECT_EQ(SetAttribute({file, "user.b"}), ENODATA);
  EXPECT_EQ(SetAttribute({file, "user.", ""}), EINVAL);
  EXPECT_EQ(SetAttribute({file, "trusted.a", ""}), EOPNOTSUPP);
  EXPECT_THAT(ListAttributes(file), ElementsAre(ExtendedAttribute{"user.a", value}));
  ASSERT_EQ(Remove("/file"), 0);
  EXPECT_EQ(CountKeys(kUserAttributes), 0);
}

TEST_F(ExtendedAttributeTest, ADelayedRequestDoesNotUndoALaterOne) {
  const FileInfo file = CreateOwned("/file", FileType::kRegular, 0600);
  ASSERT_EQ(SetAttribute({file.id, "user.a", "new"}), 0);
  EXPECT_EQ(GetCode(SetExtendedAttributeRequest{file.id, "user.a", "old"}), kPreconditionError);
  SetExtendedAttributeRequest delayed{file.id, std::string(kAccessAclName),
                                      FormatAcl(MakeProjectAcl())};
  delayed.expected_version = LookUp("/file")->permission_version;
  ASSERT_EQ(SetAttribute({file.id, delayed.name}), 0);
  EXPECT_EQ(GetCode(delayed), kPreconditionError);
}

TEST_F(ExtendedAttributeTest, TheServiceChecksItsCallersAgainstTheAcl) {
  const FileId directory = CreateOwned("/d", FileType::kDirectory, 02700).id;
  const Caller user{.uid = kUser, .gid = kUser};
  const Caller member{.uid = 7, .gid = kOwningGroup, .supplementary_groups = {kGroup}};
  EXPECT_EQ(SetAcl(directory, kAccessAclName, MakeProjectAcl(), user), EPERM);
  ASSERT_EQ(SetAcl(directory, kAccessAclName, MakeProjectAcl(), Caller{kOwner, kOwner}), 0);
  EXPECT_EQ(LookUp("/d")->mode, 0770);
  EXPECT_EQ(GetCode(CreateRequest{.path = {.path = "/d/a"}, .caller = user}), 0);
  EXPECT_EQ(GetCode(CreateRequest{.path = {.path = "/d/b"}, .caller = member}), EACCES);
  EXPECT_EQ(SetAttribute({.file = directory, .name = "user.a", .value = "", .caller = member}),
            EACCES);
  EXPECT_EQ(SetAttribute({.file = directory, .name = "user.a", .value = "", .caller = user}), 0);
  ASSERT_TRUE(RunTask(client_->meta.SetAttributes({directory, 0750}, GetDeadline())).ok());
  EXPECT_EQ(GetCode(CreateRequest{.path = {.path = "/d/b"}, .caller = user}), EACCES);
}

TEST_F(ExtendedAttributeTest, ADefaultAclReplacesTheUmaskAndOutdatesReservations) {
  const FileId directory = CreateOwned("/d", FileType::kDirectory, 0777).id;
  EXPECT_EQ(LookUp("/d")->mode, 0755);
  const auto reservation = Call(PrepareCreateRequest{directory, "reserved"})->reservation;
  ASSERT_TRUE(reservation);
  ASSERT_EQ(SetAcl(directory, kDefaultAclName, MakeProjectAcl()), 0);
  EXPECT_EQ(GetCode(CreateRequest{.path = {directory, "reserved"}, .reservation = reservation}),
            kPreconditionError);
  const FileInfo file = CreateOwned("/d/file", FileType::kRegular, 0666);
  EXPECT_EQ(file.mode, 0660);
  EXPECT_EQ(file.acl_entries, MakeProjectAcl().masked_entries);
  EXPECT_FALSE(file.default_acl);
  EXPECT_EQ(SetAcl(file.id, kDefaultAclName, MakeProjectAcl()), EACCES);
  EXPECT_EQ(CreateOwned("/d/child", FileType::kDirectory, 0777).default_acl, MakeProjectAcl());
  EXPECT_THAT(Create("/d/link", FileType::kSymlink, "file")->acl_entries, testing::IsEmpty());
}

TEST_F(ExtendedAttributeTest, ACopyGetsTheAttributesOfItsOriginalInsteadOfInheritedOnes) {
  const FileInfo plain = *Create("/plain");
  const FileInfo original = *Create("/file");
  ASSERT_EQ(SetAcl(kRootDirectoryId, kDefaultAclName, {0777, {{AclTag::kOwningGroup, 7}}}), 0);
  const ReplaceFileRequest request{.original = original, .copy = Create("/copy")->id};
  ASSERT_EQ(SetAcl(original.id, kAccessAclName, MakeProjectAcl()), 0);
  ASSERT_EQ(SetAttribute({original.id, "user.a", "value"}), 0);
  const ExtendedAttributes expected = ListAttributes(original.id);
  ASSERT_EQ(GetCode(request), 0);
  EXPECT_EQ(ListAttributes(request.copy), expected);
  EXPECT_EQ(CountKeys(kUserAttributes), 1);
  ASSERT_EQ(GetCode(ReplaceFileRequest{.original = plain, .copy = Create("/copy")->id}), 0);
  EXPECT_THAT(ListAttributes(LookUp("/plain")->id), testing::IsEmpty());
}

TEST(AclTest, MalformedValuesAreRefused) {
  const auto parse = [](const MaskedAclEntries& entries) {
    return ParseAcl(FormatAcl({0640, entries})).status().code();
  };
  constexpr AclEntry kGroupEntry{AclTag::kOwningGroup, 4};
  constexpr AclEntry kUserEntry{AclTag::kUser, 4, kUser};
  EXPECT_EQ(*ParseAcl(FormatAcl(MakeProjectAcl())), MakeProjectAcl());
  EXPECT_EQ(*ParseAcl(FormatAcl({0640})), Acl{0640});
  EXPECT_EQ(parse({kUserEntry}), EINVAL);
  EXPECT_EQ(parse({kGroupEntry, kUserEntry}), EINVAL);
  EXPECT_EQ(parse({kGroupEntry, kGroupEntry}), EINVAL);
  EXPECT_EQ(parse({{AclTag::kOwningGroup, 8}}), EINVAL);
  EXPECT_EQ(parse({{AclTag{3}}, kGroupEntry}), EINVAL);
  EXPECT_EQ(ParseAcl("").status().code(), EINVAL);
  EXPECT_EQ(ParseAcl(FormatAcl({0640}) + "x").status().code(), EINVAL);
  MaskedAclEntries entries(kMaxAclEntryCount - 4, kUserEntry);
  entries.push_back(kGroupEntry);
  EXPECT_EQ(parse(entries), 0);
  entries.insert(entries.begin(), kUserEntry);
  EXPECT_EQ(parse(entries), E2BIG);
}

}  // namespace
}  // namespace stripeflow::meta
