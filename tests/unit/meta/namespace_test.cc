#include <sys/stat.h>

#include <set>

#include "protocol/write_time.h"
#include "support/test_helpers.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
constexpr FileType kDirectory = FileType::kDirectory;
constexpr FileType kSymlink = FileType::kSymlink;

class NamespaceTest : public MetaFixture {
 protected:
  NamespaceTest() { StartServers(4); }

  FileInfo SetAttributes(const SetAttributesRequest& request) {
    return *RunTask(client_->meta.SetAttributes(request, GetDeadline()));
  }
};

TEST_F(NamespaceTest, CreatedFileIsFoundByPathByParentAndById) {
  const FileInfo directory = *Create("/d", kDirectory);
  const CreateReply reply =
      *Call(CreateRequest{.path = {directory.id, "f"}, .mode = S_IFREG | 0640, .uid = 7, .gid = 8});
  EXPECT_TRUE(reply.is_created);
  EXPECT_EQ(std::tuple(reply.file.mode, reply.file.uid, reply.file.gid), std::tuple(0640, 7, 8));
  const std::vector<PathReference> paths = {{.path = "/d/f"},
                                            {.path = "d//./../d/f"},
                                            {directory.id, "f"},
                                            {reply.file.id},
                                            {99, "/../d/f"}};
  for (const PathReference& path : paths) {
    EXPECT_EQ(Encode(*Call(LookupRequest{path})), Encode(reply.file)) << path.path;
  }
}

TEST_F(NamespaceTest, CreateOpensAnExistingFileUnlessExclusive) {
  const FileId id = Create("/f")->id;
  EXPECT_EQ(Create("/f").status().code(), EEXIST);
  EXPECT_EQ(Create("/f", kDirectory).status().code(), EEXIST);
  const CreateReply reply = *Call(CreateRequest{.path = {.path = "/f"}, .is_exclusive = false});
  EXPECT_FALSE(reply.is_created);
  EXPECT_EQ(reply.file.id, id);
  EXPECT_EQ(GetCode(CreateRequest{.path = {.path = "/"}, .is_exclusive = false}), EISDIR);
}

TEST_F(NamespaceTest, ARenameAfterItsLookupsTakesOneRoundTripAndStillSeesOtherServices) {
  const std::unique_ptr<ClientProcess> host = StartClient("host", 0);
  const std::unique_ptr<ClientProcess> other_host = StartClient("other-host", 1);
  const auto prepare_rename = [&](const std::string& source, const std::string& target) {
    const CreateRequest create{.path = {.path = source}};
    const FileInfo file = RunTask(host->meta.Call(create, GetDeadline()))->file;
    const LookupRequest lookup{{.path = target}};
    EXPECT_EQ(RunTask(host->meta.Call(lookup, GetDeadline())).status().code(), ENOENT);
    return RenameRequest{.source = create.path,
                         .target = lookup.path,
                         .allows_replace = false,
                         .expected_source = GetEntryVersion(file)};
  };
  RenameRequest rename = prepare_rename("a", "b");
  const Duration usual_delay = std::exchange(faults_.request_delay, 100ms);
  const TimePoint start_time = simulator_.Now();
  ASSERT_TRUE(RunTask(host->meta.Rename(rename, GetDeadline())).ok());
  EXPECT_LT(simulator_.Now() - start_time, 2 * faults_.request_delay);
  faults_.request_delay = usual_delay;

  rename = prepare_rename("c", "d");
  const CreateRequest create{.path = rename.target};
  ASSERT_TRUE(RunTask(other_host->meta.Call(create, GetDeadline())).ok());
  EXPECT_EQ(RunTask(host->meta.Rename(rename, GetDeadline())).status().code(), EEXIST);
  EXPECT_THAT(ListNames("/"), ElementsAre("b", "c", "d"));
}

TEST_F(NamespaceTest, BadPathsGetTheErrnoOfTheSystemCall) {
  const FileId id = Create("/f")->id;
  EXPECT_EQ(LookUp("/missing").status().message(), "/missing: No such file or directory");
  EXPECT_EQ(LookUp("/f/").status().code(), ENOTDIR);
  EXPECT_EQ(LookUp("/f/.").status().code(), ENOTDIR);
  EXPECT_EQ(Create("/missing/g").status().code(), ENOENT);
  EXPECT_EQ(Create("/f/g").status().code(), ENOTDIR);
  EXPECT_EQ(GetCode(CreateRequest{.path = {id, "g"}}), ENOTDIR);
  EXPECT_EQ(Create("/g/").status().code(), EISDIR);
  EXPECT_EQ(Create(std::string("/a\0b", 4)).status().code(), EINVAL);
  EXPECT_EQ(Create("/g", static_cast<FileType>(9)).status().code(), EINVAL);
  EXPECT_TRUE(Create("/" + std::string(kMaxNameSize, 'n')).ok());
  EXPECT_EQ(Create("/" + std::string(kMaxNameSize + 1, 'n')).status().code(), ENAMETOOLONG);
  EXPECT_EQ(LookUp(std::string(kMaxPathSize + 1, '/')).status().code(), ENAMETOOLONG);
  EXPECT_EQ(GetCode(LookupRequest{{id + 1000000}}), ESTALE);
  EXPECT_EQ(GetCode(ReadDirectoryRequest{{id}}), ENOTDIR);
}

TEST_F(NamespaceTest, SymlinksAreFollowed) {
  ASSERT_TRUE(Create("/d", kDirectory).ok());
  const FileId id = Create("/d/f")->id;
  ASSERT_TRUE(Create("/d/relative", kSymlink, "../d/f").ok());
  ASSERT_TRUE(Create("/absolute", kSymlink, "/d/").ok());
  ASSERT_TRUE(Create("/loop", kSymlink, "loop").ok());
  ASSERT_TRUE(Create("/dangling", kSymlink, "d/new").ok());
  EXPECT_EQ(LookUp("/absolute/relative", true)->id, id);
  EXPECT_EQ(LookUp("/absolute/relative")->symlink_target, "../d/f");
  EXPECT_EQ(LookUp("/absolute/")->type, kDirectory);
  EXPECT_EQ(LookUp("/loop", true).status().code(), ELOOP);
  EXPECT_EQ(Create("/dangling").status().code(), EEXIST);
  EXPECT_EQ(Call(CreateRequest{.path = {.path = "/dangling"}, .is_exclusive = false})->file.name,
            "new");
  EXPECT_EQ(Create("/empty", kSymlink).status().code(), ENOENT);
  EXPECT_EQ(Remove("/absolute/", true), ENOTDIR);
  EXPECT_EQ(Remove("/absolute"), 0);
  EXPECT_THAT(ListNames("/d"), ElementsAre("f", "new", "relative"));
}

TEST_F(NamespaceTest, RemoveChecksTypeAndEmptiness) {
  const FileId directory = Create("/d", kDirectory)->id;
  const FileId id = Create("/d/f")->id;
  EXPECT_EQ(Remove("/d"), EISDIR);
  EXPECT_EQ(Remove("/d", true), ENOTEMPTY);
  EXPECT_EQ(Remove("/d/f", true), ENOTDIR);
  EXPECT_EQ(Remove("/d/.", true), EINVAL);
  EXPECT_EQ(Remove("/", true), EINVAL);
  EXPECT_EQ(Remove("/d/f"), 0);
  EXPECT_EQ(Remove("/d/f"), ENOENT);
  EXPECT_EQ(GetCode(LookupRequest{{id}}), ESTALE);
  EXPECT_EQ(Remove("/d/", true), 0);
  EXPECT_EQ(GetCode(CreateRequest{.path = {directory, "g"}}), ENOENT);
  EXPECT_EQ(CountKeys(kFiles), 1);
  EXPECT_EQ(CountKeys(kDirectoryTimes), 1);
  EXPECT_EQ(CountKeys(kEntries), 0);
}

TEST_F(NamespaceTest, RenameReplacesAFileAndLogsItsDeletion) {
  const FileId source = Create("/a")->id;
  const FileId target = Create("/b")->id;
  EXPECT_EQ(Rename("/a", "/b", false), EEXIST);
  EXPECT_EQ(Rename("/a", "/a"), 0);
  EXPECT_EQ(Rename("/a", "/c/"), ENOTDIR);
  EXPECT_THAT(ReadEvents(0), IsEmpty());
  EXPECT_EQ(Rename("/a", "/b"), 0);
  EXPECT_EQ(Rename("/a", "/b"), ENOENT);
  EXPECT_EQ(LookUp("/b")->id, source);
  const std::vector<FileEvent> events = ReadEvents(0);
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].file, target);
  EXPECT_TRUE(events[0].update.is_deleted);
}

TEST_F(NamespaceTest, RenameOfDirectoriesKeepsATree) {
  for (const char* path : {"/a", "/a/b", "/empty"}) ASSERT_TRUE(Create(path, kDirectory).ok());
  ASSERT_TRUE(Create("/f").ok());
  EXPECT_EQ(Rename("/a", "/a/b/c"), EINVAL);
  EXPECT_EQ(Rename("/a", "/a/b"), EINVAL);
  EXPECT_EQ(Rename("/a/b", "/a"), ENOTEMPTY);
  EXPECT_EQ(Rename("/a", "/f"), ENOTDIR);
  EXPECT_EQ(Rename("/f", "/empty"), EISDIR);
  EXPECT_EQ(Rename("/a/b", "/empty"), 0);
  EXPECT_EQ(LookUp("/empty/..")->id, kRootDirectoryId);
  EXPECT_THAT(ListNames("/a"), IsEmpty());
}

TEST_F(NamespaceTest, AttributesChangeSeparately) {
  const FileInfo file = *Create("/f");
  SetAttributes({.file = file.id, .mode = 0600, .access_time_ns = 5});
  SetAttributes({.file = file.id, .uid = 1, .gid = 2, .modification_time_ns = 70});
  const FileInfo changed = *LookUp("/f");
  EXPECT_EQ(std::tuple(changed.mode, changed.uid, changed.gid), std::tuple(0600, 1, 2));
  EXPECT_EQ(std::tuple(changed.access_time_ns, changed.modification_time_ns), std::tuple(5, 70));
  EXPECT_GT(changed.change_time_ns, file.change_time_ns);
  EXPECT_EQ(changed.entry_revision, file.entry_revision);
  // A delayed chmod that saw the original mode.
  EXPECT_EQ(GetCode(SetAttributesRequest{.file = file.id, .mode = 0777}), kPreconditionError);
}

TEST_F(NamespaceTest, ALoggedWriteTimeAppliesUnlessTheTimeWasSetAfterIt) {
  const FileInfo file = *Create("/f");
  const auto get_times = [&](std::int64_t write_time_ns) {
    FileInfo info = *LookUp("/f");
    ApplyLoggedWriteTime(write_time_ns, info);
    return std::pair(info.modification_time_ns, info.change_time_ns);
  };
  const std::int64_t time_ns = file.change_time_ns + Duration(1min).count();
  EXPECT_EQ(get_times(time_ns), std::pair(time_ns, time_ns));
  for (const std::int64_t set_time_ns : {std::int64_t{5}, time_ns + Duration(60min).count()}) {
    SetAttributes({.file = file.id, .modification_time_ns = set_time_ns});
    const std::int64_t superseded_time_ns = LookUp("/f")->superseded_write_time_ns;
    EXPECT_GE(superseded_time_ns, file.change_time_ns);
    EXPECT_EQ(get_times(superseded_time_ns).first, set_time_ns);
    EXPECT_EQ(get_times(superseded_time_ns + 1).first, superseded_time_ns + 1);
  }
}

TEST_F(NamespaceTest, FileRecordsOfEarlierFormatsLackOnlyTheirLastFields) {
  const FileInfo file{.id = 7, .modification_time_ns = 9, .name = "f", .entry_revision = 3};
  const std::string record = EncodeValue(file);
  const std::size_t format_6_size =
      record.size() - sizeof(file.uses_write_behind) - EncodeValue(file.acl_entries).size() -
      EncodeValue(file.default_acl).size() - sizeof(file.user_attribute_version);
  const std::size_t format_2_size = format_6_size - sizeof(file.superseded_write_time_ns);
  const std::size_t format_1_size =
      format_2_size - sizeof(file.other_link_count) - EncodeValue(file.striping).size();
  for (const std::size_t size : {format_1_size, format_2_size, format_6_size}) {
    const Result<FileInfo> decoded = DecodeValue<FileInfo>({.value = record.substr(0, size)});
    ASSERT_TRUE(decoded.ok()) << "size=" << size;
    EXPECT_EQ(EncodeValue(*decoded), record);
  }
}

TEST_F(NamespaceTest, DirectoryTracksItsEntriesAndPassesOnItsGroup) {
  const FileId id = Create("/d", kDirectory)->id;
  SetAttributes({.file = id, .mode = S_ISGID | 0775, .gid = 42, .modification_time_ns = 1});
  EXPECT_EQ(LookUp("/d")->modification_time_ns, 1);
  const FileInfo child = *Create("/d/e", kDirectory);
  EXPECT_EQ(child.gid, 42);
  EXPECT_NE(child.mode & S_ISGID, 0);
  EXPECT_GE(LookUp("/d")->modification_time_ns, child.access_time_ns);
}

// A known issue. See journal/bugs/directory-time-goes-back.md.
TEST_F(NamespaceTest, ConcurrentCreatesThroughTwoServicesLeaveTheLatestDirectoryTime) {
  const std::array clients = {StartClient("first", 0), StartClient("second", 1)};
  const FileId directory = Create("/d", kDirectory)->id;
  SetAttributes({.file = directory, .mode = 0777});
  bool has_gone_back = false;
  for (int round = 0; round < 200 && !has_gone_back; ++round) {
    std::vector<Task<Result<CreateReply>>> creates;
    for (const auto& client : clients) {
      const std::string name = fmt::format("{}-{}", round, creates.size());
      const CreateRequest request{
          .path = {.base = directory, .path = name}, .type = kDirectory, .caller = Caller()};
      creates.push_back(client->meta.Call(request, GetDeadline()));
    }
    const std::vector<Result<CreateReply>> replies = RunTask(WhenAll(std::move(creates)));
    const std::int64_t time_ns = LookUp("/d")->modification_time_ns;
    for (const Result<CreateReply>& reply : replies) {
      ASSERT_TRUE(reply.ok() && reply->directory) << reply.status().message();
      has_gone_back |= time_ns < reply->directory->modification_time_ns;
    }
  }
  test::ExpectKnownFailure(has_gone_back, /*failure=*/true, /*success=*/false);
}

TEST_F(NamespaceTest, TruncateIsConditionalAndLogged) {
  const FileInfo file = Call(CreateRequest{.path = {.path = "/f"}, .stripe_count = 2})->file;
  const TruncateReply first = *CommitTruncate(file, 64 * kKiB + 5);
  EXPECT_TRUE(first.is_committed);
  const TruncateReply refused = *CommitTruncate(file, 0);
  EXPECT_FALSE(refused.is_committed);
  EXPECT_EQ(refused.last_truncate.revision, first.last_truncate.revision);
  const TruncateReply second = *CommitTruncate(*LookUp("/f"), 0);
  EXPECT_EQ(second.last_truncate.previous_revision, first.last_truncate.revision);

  const std::vector<FileEvent> events = ReadEvents(0);
  ASSERT_EQ(events.size(), 2);
  Truncate expected{first.last_truncate.revision, 64 * kKiB + 5};
  for (const std::uint64_t local_size : {64 * kKiB, 5UL, 0UL, 0UL}) {
    const ServerId server = file.layout.servers[expected.boundaries.size()];
    expected.boundaries.push_back({server, MakeStamp(1, server), local_size});
  }
  EXPECT_THAT(events[0].update.truncates, ElementsAre(expected));
  EXPECT_EQ(events[1].revision, second.last_truncate.revision);
  EXPECT_EQ(CommitTruncate(file, kMaxFileSize + 1).status().code(), EFBIG);
  EXPECT_EQ(GetCode(TruncateRequest{.file = file.id, .versions = {1}}), EINVAL);
  EXPECT_EQ(GetCode(TruncateRequest{.file = kRootDirectoryId}), EISDIR);
}

TEST_F(NamespaceTest, ListingsSpanPages) {
  constexpr std::size_t kFileCount = 4500;
  ASSERT_TRUE(Create("/d", FileType::kDirectory).ok());
  std::vector<std::string> names;
  std::vector<Task<Result<CreateReply>>> creates;
  for (std::size_t index = 0; index < kFileCount; ++index) {
    names.push_back(fmt::format("{:0>200}", index));
    const CreateRequest request{.path = {.path = "/d/" + names.back()}};
    creates.push_back(client_->meta.Call(request, GetDeadline()));
  }
  for (const auto& reply : RunTask(WhenAll(std::move(creates)))) ASSERT_TRUE(reply.ok());
  EXPECT_EQ(ListNames("/d"), names);

  std::vector<std::string> listed_names;
  ListFilesRequest request{.includes_paths = true};
  do {
    const FilePage page = *Call(request);
    for (const ListedFile& file : page.files) listed_names.push_back(file.path.substr(3));
    request.first_id = page.next_id;
  } while (request.first_id != 0);
  std::ranges::sort(listed_names);
  EXPECT_EQ(listed_names, names);
}

TEST_F(NamespaceTest, LayoutsAreFoundByIdAndByServer) {
  const FileInfo file = *Create("/f");
  const FilePage page = *Call(GetLayoutsRequest{{kRootDirectoryId, file.id, file.id + 1}});
  ASSERT_EQ(page.files.size(), 1);
  EXPECT_EQ(page.files[0].layout.servers, file.layout.servers);
  EXPECT_EQ(GetCode(GetLayoutsRequest{std::vector<FileId>(kMaxLayoutRequestCount + 1)}), EINVAL);
  EXPECT_EQ(Call(ListFilesRequest{.server = 3})->files.size(), 1);
  EXPECT_THAT(Call(ListFilesRequest{.server = 4})->files, IsEmpty());
}

TEST_F(NamespaceTest, ListingHasALimitThatSeparatesExistingFilesFromThoseOfLaterIdBlocks) {
  const FileId existing_id = Create("/existing")->id;
  const FileId id_limit = Call(ListFilesRequest())->id_limit;
  EXPECT_LT(existing_id, id_limit);
  for (std::size_t index = 0; index < kServiceCount; ++index)
    ASSERT_TRUE(StartService(index, {}).ok());
  EXPECT_GE(Create("/later")->id, id_limit);
}

TEST_F(NamespaceTest, FileIdsAreNotReusedAfterRestarts) {
  std::set<FileId> ids;
  for (std::size_t round = 0; round < 9; ++round) {
    ASSERT_TRUE(StartService(round % kServiceCount, {}).ok());
    EXPECT_TRUE(ids.insert(Create("/f")->id).second);
    EXPECT_EQ(Remove("/f"), 0);
  }
}

// A service starts these mutations from what it last read, without reading again.
TEST_F(NamespaceTest, AMutationAfterALookupSeesTheChangesThroughAnotherService) {
  const FileId directory = Create("/directory", FileType::kDirectory)->id;
  const std::unique_ptr<ClientProcess> first = StartClient("first", 0);
  const std::unique_ptr<ClientProcess> second = StartClient("second", 1);
  const auto call = [&](const auto& client, const auto& request) {
    return RunTask(client->meta.Call(request, GetDeadline()));
  };
  const auto prepare_create = [&](const std::string& name) {
    EXPECT_TRUE(call(first, LookupRequest{.path = {directory}}).ok());
    EXPECT_EQ(call(first, LookupRequest{.path = {directory, name}}).status().code(), ENOENT);
    return CreateRequest{.path = {directory, name}};
  };
  const FileId file = call(first, prepare_create("file"))->file.id;
  ASSERT_TRUE(call(second, SetAttributesRequest{.file = file, .mode = 0600}).ok());
  EXPECT_EQ(call(first, SetAttributesRequest{.file = file, .access_time_ns = 1})->mode, 0600);

  const CreateRequest existing = prepare_create("existing");
  ASSERT_TRUE(call(second, existing).ok());
  EXPECT_EQ(call(first, existing).status().code(), EEXIST);

  const CreateRequest inheriting = prepare_create("inheriting");
  ASSERT_TRUE(call(second, SetAttributesRequest{.file = directory, .mode = 02755, .gid = 7}).ok());
  EXPECT_EQ(call(first, inheriting)->file.gid, 7);
}

TEST_F(NamespaceTest, OnlyAFileWithoutMetadataIsDeletedAsUnknown) {
  const FileId id = Create("/known")->id;
  EXPECT_EQ(GetCode(DeleteUnknownFileRequest{id, {0}}), EEXIST);
  EXPECT_EQ(GetCode(DeleteUnknownFileRequest{id + 1, {0}}), 0);
  const std::vector<FileEvent> events = ReadEvents(0);
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].file, id + 1);
  EXPECT_TRUE(events[0].update.is_deleted);
}

}  // namespace
}  // namespace stripeflow::meta
