#include <sys/fsuid.h>

#include <barrier>
#include <filesystem>
#include <future>
#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"
#include "mount_protocol/user_ioctls.h"

// What the users and the administrator of a shared file system see: quotas, striping and load.
namespace stripeflow::test {
namespace {

namespace fs = std::filesystem;

constexpr uid_t kUser = 60'001;
constexpr gid_t kGroup = 60'001;  // Equal to kUser, whose limits must stay separate.

// Makes this thread access files as another user.
class UserScope {
 public:
  explicit UserScope(uid_t uid, gid_t gid = 0) {
    ::setfsgid(gid);
    ::setfsuid(uid);
  }
  ~UserScope() {
    ::setfsuid(0);
    ::setfsgid(0);
  }
};

class SiteTest : public MountFixture {
 protected:
  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "changing the user needs root";
    MountFixture::SetUp();
  }

  void ChangeQuota(Arguments arguments) {
    arguments.insert(arguments.begin(), "quota");
    ASSERT_TRUE(IsOk(cluster().Run(arguments)));
  }
  // Returns the size at which a write failed, and expects EDQUOT.
  static std::uint64_t WriteUntilRefused(const FileDescriptor& file) {
    const std::string block = GenerateText(256 * kKiB, 1);
    for (std::uint64_t size = 0; size < 32 * kMiB; size += block.size()) {
      if (const int error = TryWriteAt(file, static_cast<off_t>(size), block)) {
        EXPECT_EQ(error, EDQUOT);
        return size;
      }
    }
    return UINT64_MAX;
  }
  // These run without a configuration or key.
  static nlohmann::json ShowStriping(Arguments arguments) {
    arguments.insert(arguments.begin(), {"stripe", "--json"});
    return ParseJsonOutput(RunStripeflow(arguments));
  }
  static nlohmann::json MakeStriping(const nlohmann::json& size, const nlohmann::json& count) {
    return {{"stripe_size", size}, {"stripe_count", count}};
  }
};

TEST_F(SiteTest, AByteQuotaStopsGrowthButNotOverwritesOrOtherUsers) {
  ChangeQuota({"set", "--user", "60001", "--bytes", "4MiB"});
  const UserScope user(kUser);
  const FileDescriptor file = OpenFile(GetPath("file"));
  EXPECT_EQ(WriteUntilRefused(file), 4 * kMiB);
  EXPECT_EQ(GetErrno(::ftruncate(file.get(), 5 * kMiB)), EDQUOT);
  EXPECT_EQ(GetErrno(::fallocate(file.get(), 0, 0, 5 * kMiB)), EDQUOT);
  EXPECT_EQ(GetErrno(::write(OpenFile(GetPath("file"), O_WRONLY | O_APPEND).get(), "x", 1)),
            EDQUOT);
  EXPECT_EQ(TryWriteAt(file, 0, "overwrite"), 0);
  EXPECT_EQ(TryWriteAt(OpenFile(GetSecondPath("file")), kMiB, "overwrite"), 0);
  EXPECT_EQ(WriteUntilRefused(OpenFile(GetSecondPath("second"))), 0);

  ASSERT_EQ(::ftruncate(file.get(), 3 * kMiB), 0);
  EXPECT_EQ(WriteUntilRefused(OpenFile(GetSecondPath("second"))), kMiB);
  fs::remove(GetSecondPath("second"));
  EXPECT_EQ(WriteUntilRefused(OpenFile(GetPath("third"))), kMiB);
  const UserScope other_user(kUser + 1);
  WriteWholeFile(GetPath("other"), GenerateText(5 * kMiB, 2));
}

TEST_F(SiteTest, ALargeWriteStoresThePartThatFitsTheQuota) {
  ChangeQuota({"set", "--user", "60001", "--bytes", "20MiB"});
  const std::string text = GenerateText(40 * kMiB, 1);
  const TestMount mount(cluster(), {"--async-io"});
  const UserScope user(kUser);
  for (const std::string& path : {GetPath("file"), mount.GetPath("file")}) {
    const ssize_t size = ::write(OpenFile(path).get(), text.data(), text.size());
    ASSERT_GE(size, std::ssize(text) / 4);
    EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text.substr(0, size));
    EXPECT_LE(size, 20 * kMiB);
    fs::resize_file(path, 0);
  }
}

TEST_F(SiteTest, AQuotaAppliesToTheFirstGrowthOnAMount) {
  {
    const UserScope user(kUser);
    ASSERT_EQ(::ftruncate(OpenFile(GetPath("large")).get(), 3 * kMiB), 0);
    OpenFile(GetPath("file"));
  }
  ChangeQuota({"set", "--user", "60001", "--bytes", "4MiB"});
  EXPECT_EQ(GetErrno(::fallocate(OpenFile(GetSecondPath("file"), O_WRONLY).get(), 0, 0, 2 * kMiB)),
            EDQUOT);
}

TEST_F(SiteTest, ANewMountWaitsForTheFirstCountOfAQuota) {
  {
    const UserScope user(kUser);
    WriteWholeFile(GetPath("file"), "text");
  }
  ChangeQuota({"set", "--user", "60001", "--files", "1"});
  // The count's size query waits for them, longer than the service delays its reply.
  for (const int index : {0, 1, 2}) cluster().Pause(Server(index));
  const std::jthread creator([&] {
    const UserScope user(kUser);
    EXPECT_EQ(GetErrno(::mkdir(GetSecondPath("directory").c_str(), 0755)), EDQUOT);
  });
  std::this_thread::sleep_for(1500ms);
  for (const int index : {0, 1, 2}) cluster().Resume(Server(index));
}

TEST_F(SiteTest, TheFirstGrowthOfAnOpenFileNeedsNoMetadataService) {
  OpenFile(GetPath("file"));
  const FileDescriptor file = OpenFile(GetSecondPath("file"), O_WRONLY);
  ASSERT_EQ(TryWriteAt(OpenFile(GetPath("file")), 0, "a"), 0);
  ASSERT_EQ(ReadWholeFile(GetSecondPath("file")), "a");
  cluster().Pause(Meta(0));
  EXPECT_EQ(TryWriteAt(file, 0, "longer"), 0);
  cluster().Resume(Meta(0));
}

TEST_F(SiteTest, UnfinishedWritesCountForTheQuota) {
  ChangeQuota({"set", "--user", "0", "--bytes", "256KiB"});
  std::vector<FileDescriptor> files;
  while (files.size() < 8) files.push_back(OpenFile(GetPath(std::to_string(files.size()))));
  const std::string block = GenerateText(256 * kKiB, 1);
  cluster().Pause(Server(0));
  std::atomic<std::size_t> refused_count = 0;
  std::vector<std::jthread> writers;
  writers.reserve(files.size());
  for (const FileDescriptor& file : files) {
    writers.emplace_back([&] { refused_count += TryWriteAt(file, 0, block) == EDQUOT ? 1 : 0; });
  }
  EXPECT_TRUE(WaitUntil([&] { return refused_count != 0; }));
  cluster().Resume(Server(0));
  writers.clear();
  EXPECT_EQ(refused_count, files.size() - 1);
}

TEST_F(SiteTest, AWriterLearnsOfAnotherMountsTruncateAndChangeOfTheGroup) {
  ChangeQuota({"set", "--user", "60001", "--bytes", "10MiB"});
  ChangeQuota({"set", "--group", "60001", "--bytes", "1KiB"});
  const UserScope user(kUser);
  const FileDescriptor truncated = OpenFile(GetPath("truncated"), O_WRONLY | O_CREAT);
  const FileDescriptor moved = OpenFile(GetPath("moved"), O_WRONLY | O_CREAT);
  WriteAt(truncated, 8 * kMiB, "x");
  fs::resize_file(GetSecondPath("truncated"), 0);
  WriteAt(OpenFile(GetSecondPath("other")), 8 * kMiB, "x");
  {
    const UserScope root(0);
    ASSERT_EQ(::chown(GetSecondPath("moved").c_str(), kUser, kGroup), 0);
  }
  // For that long a mount relies on the record of an open file.
  std::this_thread::sleep_for(3100ms);
  EXPECT_EQ(TryWriteAt(truncated, 7 * kMiB, "x"), EDQUOT);
  EXPECT_EQ(TryWriteAt(moved, 2 * kKiB, "x"), EDQUOT);
}

TEST_F(SiteTest, OverwritesOfALimitedOwnerWaitOnceForTheMetadataService) {
  ChangeQuota({"set", "--user", "0", "--bytes", "10MiB"});
  std::vector<FileDescriptor> files;
  while (files.size() < 60) {
    files.push_back(OpenFile(GetPath(std::to_string(files.size())), O_WRONLY | O_CREAT));
    WriteAt(files.back(), 0, "old");
  }
  std::this_thread::sleep_for(3100ms);
  cluster().Pause(Meta(0));
  // A wait for each file would take twice the timeout.
  auto overwrites = std::async([&] {
    for (const FileDescriptor& file : files) WriteAt(file, 0, "new");
  });
  EXPECT_EQ(overwrites.wait_for(60s), std::future_status::ready);
  cluster().Resume(Meta(0));
  overwrites.get();
}

TEST_F(SiteTest, TheGrowthOfASharedFileDuringACountIsChargedOnce) {
  ChangeQuota({"set", "--user", "0", "--bytes", "10MiB"});
  OpenFile(GetSecondPath("file"), O_WRONLY | O_CREAT);
  const FileDescriptor first = OpenFile(GetPath("file"), O_WRONLY | O_CREAT);
  const FileDescriptor second = OpenFile(GetSecondPath("file"), O_WRONLY);
  WriteAt(second, 0, "x");
  // The first mount's estimate keeps these bytes, so its next write waits for a count.
  WriteAt(OpenFile(GetPath("old")), 8 * kMiB, "x");
  fs::resize_file(GetPath("old"), 0);
  cluster().Pause(Meta(0));
  auto first_error = std::async([&] { return TryWriteAt(first, 7 * kMiB, "x"); });
  first_error.wait_for(200ms);
  auto second_error = std::async([&] { return TryWriteAt(second, 8 * kMiB, "x"); });
  second_error.wait_for(1s);
  cluster().Resume(Meta(0));
  EXPECT_EQ(first_error.get(), 0);
  EXPECT_EQ(second_error.get(), 0);
}

TEST_F(SiteTest, ANameThatAnotherMountHasJustCreatedNeedsNoQuota) {
  ChangeQuota({"set", "--user", "60001", "--files", "1"});
  for (int round = 0; round < 20 && !HasFailure(); ++round) {
    std::barrier start(2);
    const auto create = [&](const std::string& path) {
      const UserScope user(kUser);
      start.arrive_and_wait();
      EXPECT_NE(GetErrno(::mkdir(path.c_str(), 0755)), EDQUOT) << "round=" << round;
    };
    {
      const std::jthread other_rank(create, GetSecondPath("directory"));
      create(GetPath("directory"));
    }
    ASSERT_TRUE(fs::remove(GetPath("directory")));
  }
}

TEST_F(SiteTest, UsageFollowsAFileThatALibraryClientExtends) {
  const File file =
      GetValue(cluster().Connect().Open("/file", {.can_write = true, .creates = true}));
  for (const std::uint64_t size : {kMiB, 2 * kMiB, 3 * kMiB}) {
    ASSERT_TRUE(IsOk(file.Write(size - 10, GenerateBytes(10, 1))));
    EXPECT_EQ(ParseJsonOutput(cluster().Run({"quota", "list", "--json"}))["users"][0]["bytes"],
              size);
  }
}

TEST_F(SiteTest, TheDefaultFileQuotaAppliesUnlessAUserHasItsOwn) {
  ChangeQuota({"set", "--default", "--files", "3"});
  int file_count = 0;
  const auto count_creates = [&](uid_t uid) {
    const UserScope user(uid);
    int count = 0;
    for (; count < 10; ++count) {
      const std::string path = GetPath(fmt::format("{}-{}", uid, ++file_count));
      const int error =
          count % 2 == 0 ? TryOpen(path, O_CREAT) : GetErrno(::mkdir(path.c_str(), 0700));
      EXPECT_THAT(error, ::testing::AnyOf(0, EDQUOT));
      if (error != 0) break;
    }
    return count;
  };
  EXPECT_EQ(count_creates(kUser), 3);
  EXPECT_EQ(count_creates(0), 10);
  ChangeQuota({"set", "--user", "60001", "--files", "5"});
  EXPECT_EQ(count_creates(kUser), 2);
  ChangeQuota({"clear", "--user", "60001"});
  EXPECT_EQ(count_creates(kUser), 0);
  ChangeQuota({"clear", "--default"});
  EXPECT_EQ(count_creates(kUser), 10);
}

TEST_F(SiteTest, UsageFollowsTheOwnerAndIsShownOnlyToItAndRoot) {
  const Client client = cluster().Connect();
  const File file = GetValue(client.Open("/file", {.can_write = true, .creates = true}));
  ASSERT_TRUE(IsOk(file.Write(0, GenerateBytes(1000, 1))));
  ASSERT_TRUE(IsOk(client.SetAttributes("/file", {.uid = kUser})));
  fs::create_hard_link(GetPath("file"), GetPath("link"));
  ChangeQuota({"set", "--user", "60001", "--bytes", "1MiB"});
  const nlohmann::json expected = {{"uid", kUser},  {"user", "60001"},
                                   {"bytes", 1000}, {"byte_limit", kMiB},
                                   {"files", 1},    {"file_limit", nullptr}};
  EXPECT_EQ(ParseJsonOutput(cluster().Run({"quota", "list", "--json"}))["users"][0], expected);
  const Arguments show = {"quota", "show", "--json", "--user", "60001", GetPath("")};
  EXPECT_EQ(ParseJsonOutput(RunStripeflow(show))["users"][0], expected);
  EXPECT_TRUE(FailsWith(cluster().Run({"quota", "set", "--bytes", "1"}), "--user or --default"));
  EXPECT_TRUE(FailsWith(cluster().Run({"quota", "clear", "--user", "-x-"}), "-x-"));

  const UserScope user(kUser);
  QuotaMessage own{.id = kUser};
  EXPECT_TRUE(IsOk(CallMountIoctl(GetPath(""), kGetUserQuotaIoctl, &own, "read")));
  EXPECT_EQ(own.byte_count, 1000);
  QuotaMessage foreign{.id = kUser + 1};
  EXPECT_EQ(CallMountIoctl(GetPath(""), kGetUserQuotaIoctl, &foreign, "read").code(), EPERM);
}

TEST_F(SiteTest, AGroupQuotaLimitsEveryUserOfASetgidDirectory) {
  ChangeQuota({"set", "--group", "60001", "--bytes", "4MiB", "--files", "5"});
  fs::create_directory(GetPath("project"));
  ASSERT_EQ(::chown(GetPath("project").c_str(), 0, kGroup), 0);
  ASSERT_EQ(::chmod(GetPath("project").c_str(), 02777), 0);
  {
    const UserScope user(kUser + 1);
    fs::create_directory(GetPath("project/run"));
    WriteWholeFile(GetPath("project/run/first"), GenerateText(3 * kMiB, 1));
  }
  {
    const UserScope user(kUser);
    EXPECT_EQ(WriteUntilRefused(OpenFile(GetPath("project/second"))), kMiB);
    EXPECT_EQ(TryOpen(GetPath("project/third"), O_CREAT), 0);
    EXPECT_EQ(TryOpen(GetPath("project/fourth"), O_CREAT), EDQUOT);
    EXPECT_EQ(GetErrno(::mkdir(GetPath("project/fourth").c_str(), 0700)), EDQUOT);
    WriteWholeFile(GetPath("outside"), GenerateText(5 * kMiB, 2));
  }
  const nlohmann::json expected = {{"gid", kGroup},     {"group", "60001"},
                                   {"bytes", 4 * kMiB}, {"byte_limit", 4 * kMiB},
                                   {"files", 5},        {"file_limit", 5}};
  EXPECT_THAT(ParseJsonOutput(cluster().Run({"quota", "list", "--groups", "--json"}))["groups"],
              ::testing::Contains(expected));
  EXPECT_EQ(ParseJsonOutput(RunStripeflow(
                {"quota", "show", "--json", "--group", "60001", GetSecondPath("")}))["groups"][0],
            expected);
  const UserScope member(kUser, kGroup);
  EXPECT_EQ(TryOpen(GetSecondPath("by-member"), O_CREAT), EDQUOT);
  QuotaMessage own{.id = kGroup};
  EXPECT_TRUE(IsOk(CallMountIoctl(GetPath(""), kGetGroupQuotaIoctl, &own, "read")));
  EXPECT_EQ(own.file_count, 5);
  QuotaMessage foreign{.id = kGroup + 1};
  EXPECT_EQ(CallMountIoctl(GetPath(""), kGetGroupQuotaIoctl, &foreign, "read").code(), EPERM);
}

TEST_F(SiteTest, OnlyRootMovesAFileIntoAGroupThatHasNoRoom) {
  ChangeQuota({"set", "--default-group", "--bytes", "4MiB"});
  const auto change_group = [](const std::string& path, gid_t gid) {
    return GetErrno(::chown(path.c_str(), -1, gid));
  };
  {
    const UserScope user(kUser);
    for (const char* name : {"first", "second"})
      ASSERT_EQ(::ftruncate(OpenFile(GetPath(name)).get(), 3 * kMiB), 0);
  }
  {
    const UserScope member(kUser, kGroup);
    EXPECT_EQ(change_group(GetPath("first"), kGroup), 0);
    EXPECT_EQ(change_group(GetPath("second"), kGroup), EDQUOT);
    EXPECT_EQ(change_group(GetPath("first"), kGroup), 0);
  }
  const FileDescriptor file = OpenFile(GetPath("first"), O_WRONLY);
  EXPECT_EQ(TryWriteAt(file, 4 * kMiB, "x"), EDQUOT);
  EXPECT_EQ(change_group(GetPath("second"), kGroup), 0);
  EXPECT_EQ(change_group(GetSecondPath("first"), 0), 0);
  EXPECT_EQ(TryWriteAt(file, 8 * kMiB, "x"), 0);
}

TEST_F(SiteTest, OnlyTheOwnerSetsWriteBehind) {
  fs::create_directory(GetPath("run"));
  EXPECT_TRUE(FailsWith(RunStripeflow({"write-behind", GetPath("run"), "--enable", "--disable"}),
                        "exclude each other"));
  const UserScope user(kUser);
  fs::create_directory(GetPath("own"));
  for (const std::uint32_t is_enabled : {1, 0}) {
    WriteBehindMessage message{is_enabled};
    EXPECT_EQ(CallMountIoctl(GetPath("run"), kSetWriteBehindIoctl, &message, "set").code(), EPERM);
    EXPECT_TRUE(IsOk(CallMountIoctl(GetPath("own"), kSetWriteBehindIoctl, &message, "set")));
  }
}

TEST_F(SiteTest, NewFilesInheritTheStripingThatTheOwnerHasSet) {
  const std::string directory = GetPath("run");
  fs::create_directory(directory);
  EXPECT_EQ(ShowStriping({directory}), MakeStriping(nullptr, nullptr));
  ShowStriping({directory, "--stripe-size", "1MiB"});
  EXPECT_EQ(ShowStriping({directory, "--stripe-count", "2"}), MakeStriping(kMiB, 2));
  fs::create_directory(GetSecondPath("run/sub"));
  WriteWholeFile(GetSecondPath("run/sub/file"), "text");
  EXPECT_EQ(ShowStriping({GetPath("run/sub/file")}), MakeStriping(kMiB, 2));
  ASSERT_TRUE(IsOk(cluster().Connect().Open("/run/narrow", {.creates = true, .stripe_count = 1})));
  EXPECT_EQ(ShowStriping({GetPath("run/narrow")}), MakeStriping(kMiB, 1));

  EXPECT_TRUE(
      FailsWith(RunStripeflow({"stripe", directory, "--stripe-size", "5"}), "stripe_size=5"));
  EXPECT_TRUE(FailsWith(RunStripeflow({"stripe", GetPath("run/narrow"), "--stripe-count", "2"}),
                        "Not a directory"));
  EXPECT_TRUE(FailsWith(RunStripeflow({"stripe", cluster().GetScratchPath("")}),
                        "not on a Stripeflow mount"));
  const UserScope user(kUser);
  StripingMessage message{.stripe_count = 1};
  EXPECT_EQ(CallMountIoctl(directory, kSetStripingIoctl, &message, "set").code(), EPERM);
  fs::create_directory(GetPath("own"));
  EXPECT_TRUE(IsOk(CallMountIoctl(GetPath("own"), kSetStripingIoctl, &message, "set")));
  message.stripe_size = 5;
  EXPECT_EQ(CallMountIoctl(GetPath("own"), kSetStripingIoctl, &message, "set").code(), EINVAL);
}

TEST_F(SiteTest, TopNamesTheJobAndTheUserThatCauseLoad) {
  const std::string script =
      R"(while :; do dd if=/dev/zero of="$0" bs=64k count=8 conv=notrunc status=none; done)";
  const Subprocess job({"setpriv", "--reuid=60001", "env", "SLURM_JOB_ID=12\"3", "sh", "-c", script,
                        GetPath("file")});
  WriteWholeFile(GetSecondPath("input"), "text");
  const std::jthread reader([&](const std::stop_token& stop) {
    ::pthread_setname_np(::pthread_self(), "reader");
    while (!stop.stop_requested()) ReadWholeFile(GetSecondPath("input"));
  });
  EXPECT_TRUE(WaitUntil([&] {
    const nlohmann::json top =
        ParseJsonOutput(cluster().Run({"top", "-n", "1", "--interval", "100ms", "--json"}));
    const auto has_load = [&](uid_t uid, const char* name, const char* rate) {
      return std::ranges::any_of(top["jobs"], [&](const nlohmann::json& entry) {
        return entry["uid"] == uid && entry["job"] == name && entry[rate] > 0;
      });
    };
    return has_load(kUser, "12_3", "write_mib_per_s") && has_load(0, "reader", "read_mib_per_s") &&
           top["users"].size() == 2;
  }));
}

}  // namespace
}  // namespace stripeflow::test
