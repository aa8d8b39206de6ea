#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "cluster/drain.h"
#include "support/test_cluster.h"
#include "tools/file_tree.h"
#include "tools/tree_copy.h"

// Another user changes names while an administrator's command runs, from its progress handler.
namespace stripeflow::test {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;

constexpr std::uint32_t kUser = 61'002;
constexpr OpenOptions kCreate = {.can_write = true, .creates = true};

enum class Side : std::uint8_t { kCluster, kLocal };

// "owner" is a private directory with the file "private". "tree" has "sub/private".
class RedirectionTest : public ::testing::TestWithParam<Side> {
 protected:
  void SetUp() override {
    if (GetParam() == Side::kCluster) {
      root_ = GetValue(ConnectClusterFileSystem({.config_path = cluster_.GetConfigPath()}));
    } else {
      root_ = GetValue(CreateLocalFileSystem()->MakeDirectory(GetLocalPath(), 0755));
    }
    WriteFile(GetValue(root_->MakeDirectory("owner", 0700)), "private", "secret");
    const DirectoryPtr tree = GetValue(root_->MakeDirectory("tree", 0755));
    WriteFile(GetValue(tree->MakeDirectory("sub", 0755)), "private", "public");
  }
  // Every test ends with "owner" unchanged.
  void TearDown() override {
    EXPECT_THAT(ListNames("owner"), ElementsAre("private"));
    EXPECT_EQ(ReadFile("owner/private"), "secret");
    EXPECT_EQ(GetValue(root_->Stat("owner")).mode & 0777, 0700);
  }

  std::string GetLocalPath() const { return cluster_.GetScratchPath("local"); }
  static void WriteFile(const DirectoryPtr& directory, const std::string& name,
                        std::string_view text) {
    ASSERT_TRUE(IsOk(GetValue(directory->Open(name, kCreate))->Write(0, AsBytes(text))));
  }
  std::string ReadFile(const std::string& path) const {
    ByteVector bytes(100);
    bytes.resize(GetValue(GetValue(root_->Open(path, {}))->Read(0, bytes)));
    return std::string(AsString(bytes));
  }
  std::vector<std::string> ListNames(const std::string& path) const {
    std::vector<std::string> names;
    for (const auto& entry : GetValue(root_->ListDirectory(path))) names.push_back(entry.name);
    return names;
  }
  // Replaces `path`, which is in a directory of the root, by a link to "owner". Acts only once.
  void SwapForSymlink(const std::string& path) {
    std::call_once(swap_flag_, [&] {
      EXPECT_TRUE(IsOk(root_->Rename(path, *root_, "moved")));
      EXPECT_TRUE(IsOk(root_->CreateSymlink("../owner", path)));
    });
  }
  Status CopyTree(const std::function<void(std::uint64_t copied_size)>& on_progress) {
    const CopyOptions options{.preserves_attributes = true,
                              .on_progress = [&](std::uint64_t size, std::uint64_t /*total*/) {
                                on_progress(size);
                                return Status();
                              }};
    return CopyPaths({{root_, "tree"}}, {root_, "copy"}, /*is_recursive=*/true, options).status();
  }
  void CreateSymlinkOfUser(const std::string& target, const std::string& name) {
    if (GetParam() == Side::kLocal) {
      fs::create_symlink(target, GetLocalPath() + "/" + name);
      ASSERT_EQ(::lchown((GetLocalPath() + "/" + name).c_str(), kUser, kUser), 0);
      return;
    }
    const CreateRequest request{
        .path = {.path = name}, .type = FileType::kSymlink, .uid = kUser, .symlink_target = target};
    ASSERT_TRUE(
        IsOk(GetValue(ClusterMonitor::Create(cluster_.GetConfigPath()))->CallMeta(request, 1min)));
  }

  const TestCluster cluster_{{"--servers", "2", "--capacity", "128MiB"}};
  DirectoryPtr root_;
  std::once_flag swap_flag_;
};

TEST_P(RedirectionTest, RemovalStaysInTheListedDirectories) {
  const auto swap = [&](std::size_t /*removed*/, std::size_t /*total*/) {
    SwapForSymlink("tree/sub");
  };
  EXPECT_FALSE(RemoveTree({root_, "tree"}, swap).ok());
}

TEST_P(RedirectionTest, ACopyReadsOnlyTheListedDirectories) {
  const Status status =
      CopyTree([&](std::uint64_t /*copied_size*/) { SwapForSymlink("tree/sub"); });
  EXPECT_TRUE(!status.ok() || ReadFile("copy/sub/private") == "public");
}

TEST_P(RedirectionTest, ACopyChangesOnlyItsOwnDirectories) {
  std::ignore = CopyTree([&](std::uint64_t copied_size) {
    if (copied_size != 0) SwapForSymlink("copy/sub");
  });
  EXPECT_THAT(ListNames("moved"), ElementsAre("private"));
}

TEST_P(RedirectionTest, AUsersSymlinkLeadsOnlyToThatUsersFiles) {
  if (::geteuid() != 0) GTEST_SKIP() << "changing the owner needs root";
  CreateSymlinkOfUser("owner", "to_directory");
  CreateSymlinkOfUser("owner/private", "to_file");
  CreateSymlinkOfUser("owner/new", "to_missing");
  const std::string file = root_->FormatPath("tree/sub/private");
  std::vector<Arguments> commands;
  for (const char* name : {"to_directory", "to_file", "to_missing", "to_directory/private"}) {
    commands.push_back({"cp", file, root_->FormatPath(name)});
    commands.push_back({"cp", "-r", root_->FormatPath(name), root_->FormatPath("leaked")});
  }
  if (GetParam() == Side::kCluster) {
    commands.insert(commands.end(), {{"rm", "-r", "sf:/to_directory/private"},
                                     {"mkdir", "-p", "sf:/to_directory/a/b"},
                                     {"mv", file, "sf:/to_directory"},
                                     {"mv", "sf:/to_directory/private", "sf:/leaked"}});
  }
  for (const Arguments& command : commands) {
    EXPECT_TRUE(FailsWith(cluster_.Run(command), "symbolic link of uid=61002")) << command.back();
  }

  ASSERT_TRUE(IsOk(GetValue(root_->MakeDirectory("own", 0755))->SetOwnAttributes({.uid = kUser})));
  CreateSymlinkOfUser("own", "to_own");
  EXPECT_TRUE(IsOk(cluster_.Run({"cp", file, root_->FormatPath("to_own")})));
  EXPECT_EQ(ReadFile("own/private"), "public");
}

INSTANTIATE_TEST_SUITE_P(, RedirectionTest, ::testing::Values(Side::kCluster, Side::kLocal),
                         [](const auto& info) {
                           return info.param == Side::kCluster ? "Cluster" : "Local";
                         });

TEST(DrainRedirectionTest, AMigrationChangesOnlyItsOwnCopy) {
  const TestCluster cluster({"--servers", "3"});
  const Client client = cluster.Connect();
  ASSERT_TRUE(IsOk(client.MakeDirectory("/owner", 0700)));
  ASSERT_TRUE(IsOk(client.MakeDirectory("/user")));
  ASSERT_TRUE(
      IsOk(GetValue(client.Open("/user/file", kCreate)).Write(0, GenerateBytes(5 * kMiB, 1))));
  ASSERT_TRUE(IsOk(client.SetAttributes("/user/file", {.mode = 0777, .uid = kUser})));
  const auto monitor = GetValue(ClusterMonitor::Create(cluster.GetConfigPath()));
  const auto file_system =
      GetValue(ConnectClusterFileSystem({.config_path = cluster.GetConfigPath()}));
  std::once_flag swap_flag;
  const auto swap_copy = [&](std::uint64_t /*copied_size*/) {
    std::call_once(swap_flag, [&] {
      const std::string name = GetValue(client.ListDirectory("/user")).at(0).name;
      if (name == "file") return;
      EXPECT_TRUE(IsOk(client.Rename("/user/" + name, "/user/moved")));
      EXPECT_TRUE(IsOk(client.CreateSymlink("/owner", "/user/" + name)));
    });
    return Status();
  };
  const ListedFile file = GetValue(ListFilesOfServer(*monitor, 1)).at(0);
  EXPECT_TRUE(IsOk(MigrateFile(*monitor, *file_system, 1, file, swap_copy)));
  const FileAttributes attributes = GetValue(client.Stat("/owner"));
  EXPECT_EQ(std::tuple(attributes.mode & 0777, attributes.uid), std::tuple(0700, ::geteuid()));
  EXPECT_EQ(GetValue(client.Stat("/user/file")).size, 5 * kMiB);
}

}  // namespace
}  // namespace stripeflow::test
