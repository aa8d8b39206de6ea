#include <sys/fsuid.h>
#include <sys/xattr.h>

#include <cstring>
#include <filesystem>
#include <map>
#include <random>
#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"
#include "protocol/extended_attribute_messages.h"

namespace stripeflow::test {
namespace {

namespace fs = std::filesystem;

using AttributeMap = std::map<std::string, std::string>;

constexpr uid_t kUser = 60'001;
constexpr gid_t kGroup = 60'011;
const std::string kAccessAcl(kAccessAclName);
const std::string kDefaultAcl(kDefaultAclName);

// The owning group gets no access, and kUser gets `user_bits`.
std::string MakeAcl(std::uint32_t mode, std::uint16_t user_bits) {
  return FormatAcl({mode, {{AclTag::kUser, user_bits, kUser}, {AclTag::kOwningGroup, 0}}});
}

int SetAttribute(const std::string& path, const std::string& name, const std::string& value,
                 int flags = 0) {
  return GetErrno(::setxattr(path.c_str(), name.c_str(), value.data(), value.size(), flags));
}

std::string GetAttribute(const std::string& path, const std::string& name,
                         std::size_t max_size = 64 * kKiB) {
  std::string value(max_size, '\0');
  const ssize_t size = ::getxattr(path.c_str(), name.c_str(), value.data(), value.size());
  if (size < 0) return fmt::format("errno={}", errno);
  return max_size == 0 ? fmt::format("size={}", size) : value.substr(0, size);
}

// With the mode and the owner.
AttributeMap DescribeFile(const std::string& path) {
  const struct stat status = GetAttributes(path);
  AttributeMap attributes = {
      {"status", fmt::format("{:o} {}:{}", status.st_mode, status.st_uid, status.st_gid)}};
  std::string names(4096, '\0');
  const ssize_t size = ::listxattr(path.c_str(), names.data(), names.size());
  EXPECT_GE(size, 0) << path;
  for (const char* name = names.data(); *name != '\0'; name += std::strlen(name) + 1) {
    if (IsSupportedAttributeName(name)) attributes[name] = GetAttribute(path, name);
  }
  return attributes;
}

std::map<std::string, AttributeMap> DescribeTree(const std::string& root) {
  std::map<std::string, AttributeMap> files = {{".", DescribeFile(root)}};
  for (const fs::path& path : fs::recursive_directory_iterator(root))
    files[path.lexically_relative(root)] = DescribeFile(path);
  return files;
}

// Runs `function` on a thread with those file system ids, and so without capabilities for files.
template <typename Function>
auto RunAs(uid_t uid, gid_t gid, Function function) {
  decltype(function()) result{};
  std::jthread([&] {
    ::setfsgid(gid);
    ::setfsuid(uid);
    result = function();
  }).join();
  return result;
}

// Keeps the sticky bit, whose change delays another mount's next lookup by up to 1 s.
int ChangeMode(const std::string& path, mode_t mode) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return errno;
  return GetErrno(::chmod(path.c_str(), (mode & ~S_ISVTX) | (status.st_mode & S_ISVTX)));
}

// The calls of one seed, which may run on any file system.
class RandomCalls {
 public:
  explicit RandomCalls(std::uint32_t seed) : random_(seed) {}

  // Returns the call and its result.
  std::string RunCall(const std::string& root) {
    const uid_t uid = Draw(3) == 0 ? 0 : kUser + Draw(3);
    const gid_t gid = kGroup + Draw(3);
    const std::string name = std::array{"a", "b", "a/a", "a/b", "b/a"}[Draw(5)];
    const std::uint32_t kind = Draw(14);
    const mode_t previous_mask = ::umask(std::array{0, 022, 077}[Draw(3)]);
    const std::string result = RunAs(uid, gid, [&] { return RunKind(kind, root + "/" + name); });
    ::umask(previous_mask);
    return fmt::format("kind={} name={} uid={} gid={}: {:?}", kind, name, uid, gid, result);
  }

 private:
  std::uint32_t Draw(std::uint32_t count) { return random_() % count; }
  std::uint16_t DrawBits() { return Draw(8) | Draw(8); }
  std::uint32_t DrawMode() {
    std::uint32_t mode = Draw(4) == 0 ? Draw(4) : 0;  // S_ISGID and S_ISVTX.
    for (int index = 0; index < 3; ++index) mode = mode << 3 | DrawBits();
    return mode;
  }
  std::string DrawAcl() {
    Acl acl{DrawMode() & ACCESSPERMS};
    if (Draw(5) == 0) return FormatAcl(acl);
    if (Draw(4) != 0) acl.masked_entries.push_back({AclTag::kUser, DrawBits(), kUser + Draw(3)});
    acl.masked_entries.push_back({AclTag::kOwningGroup, DrawBits()});
    if (Draw(4) != 0) acl.masked_entries.push_back({AclTag::kGroup, DrawBits(), kGroup + Draw(3)});
    return FormatAcl(acl);
  }

  std::string RunKind(std::uint32_t kind, const std::string& path) {
    const std::string name = std::array<std::string, 6>{"user.a",   "user.a",    "user.b",
                                                        kAccessAcl, kDefaultAcl, "user."}[Draw(6)];
    if (kind == 0) return GetAttribute(path, name, std::array{0, 2, 4096}[Draw(3)]);
    return std::to_string(ChangeOrOpen(kind, path, name));
  }

  int ChangeOrOpen(std::uint32_t kind, const std::string& path, const std::string& name) {
    const std::uint32_t mode = DrawMode();
    const int flags = static_cast<int>(Draw(3));
    switch (kind) {
      case 1:
      case 2:
        return GetErrno(::mkdir(path.c_str(), mode));
      case 3:
        return GetErrno(FileDescriptor(::open(path.c_str(), O_CREAT | flags, mode)).get());
      case 4:
        return GetErrno(::remove(path.c_str()));
      case 5:
        return ChangeMode(path, mode);
      case 6:
        return GetErrno(::removexattr(path.c_str(), name.c_str()));
      case 7:
        return SetAttribute(path, kDefaultAcl, DrawAcl());
      case 8:
      case 9:
      case 10:
        return SetAttribute(path, name, IsAclName(name) ? DrawAcl() : std::string(Draw(5), 'v'),
                            flags);
      case 11:
        return GetErrno(::faccessat(AT_FDCWD, path.c_str(), static_cast<int>(Draw(8)), AT_EACCESS));
      default:
        return TryOpen(path, flags);
    }
  }

  std::mt19937 random_;
};

class ExtendedAttributeTest : public MountFixture {
 protected:
  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "changing the user needs root";
    MountFixture::SetUp();
  }

  // With parity, a drain copies no file.
  Arguments GetClusterArguments() const override {
    return {"--servers", "3", "--redundancy", "none"};
  }

  bool HasLocalAttributes() const {
    return SetAttribute(local_.path(), "user.test", "") == 0 &&
           SetAttribute(local_.path(), kAccessAcl, FormatAcl({0755})) == 0;
  }
  static int OpenAsUser(const std::string& path, int flags) {
    return RunAs(kUser, kGroup, [&] { return TryOpen(path, flags); });
  }
  // A project directory with a private file, and one that is older than the default ACL.
  static void CreateTree(const std::string& root) {
    fs::create_directory(root);
    WriteWholeFile(root + "/plain", "plain");
    ASSERT_EQ(SetAttribute(root, kDefaultAcl, MakeAcl(0770, 7)), 0);
    fs::create_directory(root + "/child");
    WriteWholeFile(root + "/child/file", "text");
    ASSERT_EQ(SetAttribute(root + "/child/file", kAccessAcl, MakeAcl(0440, 4)), 0);
    ASSERT_EQ(SetAttribute(root + "/child/file", "user.step", {"1\0002", 3}), 0);
    ASSERT_EQ(SetAttribute(root + "/child", "user.empty", ""), 0);
  }

  TemporaryDirectory local_;
};

TEST_F(ExtendedAttributeTest, RandomCallsOnTwoMountsHaveTheResultsOfALocalFileSystem) {
  if (!HasLocalAttributes()) GTEST_SKIP() << "the local file system lacks ACLs or user attributes";
  const std::string local_root = local_.GetPath("root");
  for (const std::string& root : {local_root, GetPath("root")}) {
    fs::create_directory(root);
    fs::permissions(root, fs::perms::all);
  }
  RandomCalls local_calls(1);
  RandomCalls mount_calls(1);
  for (int index = 0; index < 800; ++index) {
    const std::string root = index % 3 == 0 ? GetSecondPath("root") : GetPath("root");
    ASSERT_EQ(mount_calls.RunCall(root), local_calls.RunCall(local_root)) << "index=" << index;
    if (index % 20 != 0) continue;
    ASSERT_EQ(DescribeTree(root), DescribeTree(local_root)) << "index=" << index;
  }
}

TEST_F(ExtendedAttributeTest, AChangeOfAnAclAloneAppliesAtOnceOnAnotherMount) {
  fs::create_directory(GetPath("directory"));
  WriteWholeFile(GetPath("directory/file"), "text");
  fs::permissions(GetPath("directory/file"), fs::perms::all);
  const FileDescriptor file = OpenFile(GetPath("directory/file"));
  for (int round = 0; round < 20; ++round) {
    const std::string name = round % 4 < 2 ? "directory" : "directory/file";
    const bool is_allowed = round % 2 == 1;
    ASSERT_EQ(SetAttribute(GetSecondPath(name), kAccessAcl, MakeAcl(0777, is_allowed ? 7 : 0)), 0);
    for (const int flags : {O_RDONLY, O_CREAT | O_WRONLY})
      EXPECT_EQ(OpenAsUser(GetPath("directory/file"), flags), is_allowed ? 0 : EACCES);
  }
}

// A change of the size makes the mount discard its getattr reply.
TEST_F(ExtendedAttributeTest, TheModeOfAnAclAppliesAfterAnotherMountHasExtendedTheFile) {
  WriteWholeFile(GetPath("file"), "text");
  const auto check_access = [&] {
    return GetErrno(::faccessat(AT_FDCWD, GetPath("file").c_str(), X_OK, AT_EACCESS));
  };
  for (int round = 1; round <= 40; ++round) {
    const bool is_allowed = round % 2 == 1;
    fs::resize_file(GetSecondPath("file"), round % 3 == 0 ? round : round * kKiB);
    const std::string path = round % 8 < 4 ? GetPath("file") : GetSecondPath("file");
    ASSERT_EQ(SetAttribute(path, kAccessAcl, MakeAcl(is_allowed ? 0770 : 0, 7)), 0);
    EXPECT_EQ(RunAs(kUser, kGroup, check_access), is_allowed ? 0 : EACCES) << "round=" << round;
  }
}

// The kernel keeps an inode's ACL across the lookup of a name that it has not cached.
TEST_F(ExtendedAttributeTest, AChangeOfAnAclAppliesUnderANewName) {
  std::vector<FileDescriptor> files;
  for (const std::string name : {"kept", "given"}) {
    fs::create_directory(GetPath(name));
    files.push_back(OpenFile(GetPath(name + "/file")));
    ASSERT_EQ(OpenAsUser(GetPath(name + "/file"), O_RDONLY), 0);
    ASSERT_EQ(SetAttribute(GetSecondPath(name), kAccessAcl, MakeAcl(0755, 0)), 0);
    fs::rename(GetSecondPath(name), GetSecondPath("new-" + name));
  }
  ASSERT_EQ(SetAttribute(GetSecondPath("new-kept/file"), kAccessAcl, MakeAcl(0644, 4)), 0);
  fs::create_hard_link(GetSecondPath("new-kept/file"), GetSecondPath("link"));
  ASSERT_EQ(::chown(GetSecondPath("new-given").c_str(), kUser + 1, kGroup + 1), 0);
  // Until then, DirectoryPermissions would invalidate the directories for another reason.
  std::this_thread::sleep_for(1100ms);
  EXPECT_EQ(GetAttribute(GetPath("link"), kAccessAcl), MakeAcl(0644, 4));
  EXPECT_EQ(GetAttribute(GetPath("new-kept"), kAccessAcl), MakeAcl(0755, 0));
  EXPECT_EQ(OpenAsUser(GetPath("new-given/file"), O_RDONLY), EACCES);
}

TEST_F(ExtendedAttributeTest, AChangeOfAnAclAppliesUnderANewNameAfterManyOtherLookups) {
  constexpr int kFileCount = 4500;  // A shard evicts its unused nodes at every 2,048 new ones.
  const TestMount reader(cluster(), {"--threads", "1"});
  const auto for_each_file = [&](const std::function<void(std::string)>& function) {
    constexpr int kThreadCount = 16;
    std::vector<std::jthread> threads;
    for (int first = 0; first < kThreadCount; ++first) {
      threads.emplace_back([&, first] {
        for (int index = first; index < kFileCount; index += kThreadCount)
          function(std::to_string(index));
      });
    }
  };
  for_each_file([&](const std::string& name) { OpenFile(GetPath(name), O_WRONLY | O_CREAT); });
  WriteWholeFile(GetPath("old"), "");
  ASSERT_EQ(SetAttribute(GetPath("old"), kAccessAcl, MakeAcl(0644, 6)), 0);
  const FileDescriptor inode_reference = OpenFile(reader.GetPath("old"), O_PATH);
  ASSERT_NE(GetAttribute(reader.GetPath("old"), kAccessAcl), MakeAcl(0644, 0));
  ASSERT_EQ(SetAttribute(GetPath("old"), kAccessAcl, MakeAcl(0644, 0)), 0);
  fs::rename(GetPath("old"), GetPath("new"));
  for_each_file([&](const std::string& name) { GetAttributes(reader.GetPath(name)); });
  EXPECT_EQ(GetAttribute(reader.GetPath("new"), kAccessAcl), MakeAcl(0644, 0));
}

TEST_F(ExtendedAttributeTest, ADescriptorShowsEachChangeOfTheAcl) {
  WriteWholeFile(GetSecondPath("file"), "");
  ASSERT_EQ(SetAttribute(GetSecondPath("file"), kAccessAcl, MakeAcl(0644, 4)), 0);
  // The permission check of this open asks for the ACL.
  const FileDescriptor file =
      RunAs(kUser, kGroup, [&] { return OpenFile(GetPath("file"), O_RDONLY); });
  for (const int permissions : {0, 4, 0}) {
    const std::string acl = MakeAcl(0644, permissions);
    ASSERT_EQ(SetAttribute(GetSecondPath("file"), kAccessAcl, acl), 0);
    std::string value(acl.size(), '\0');
    ASSERT_EQ(::fgetxattr(file.get(), kAccessAcl.c_str(), value.data(), value.size()),
              std::ssize(acl));
    EXPECT_EQ(value, acl) << "permissions=" << permissions;
  }
}

TEST_F(ExtendedAttributeTest, ANewOwnerCanChangeADirectoryWhoseGroupChangesDuringTheCall) {
  const std::string path = GetPath("directory");
  const std::string second_path = GetSecondPath("directory");
  fs::create_directory(path);
  // The lookup of the chmod waits for the rest of a second after this reply.
  std::this_thread::sleep_for(400ms);
  ASSERT_EQ(::chown(second_path.c_str(), kUser, -1), 0);
  const std::jthread second_change([&] {
    std::this_thread::sleep_for(200ms);
    EXPECT_EQ(::chown(second_path.c_str(), -1, kGroup), 0);
  });
  EXPECT_EQ(RunAs(kUser, kGroup, [&] { return GetErrno(::chmod(path.c_str(), 0700)); }), 0);
}

TEST_F(ExtendedAttributeTest, ANewOwnerCanSetTheAclInItsFirstCall) {
  fs::create_directory(GetPath("directory"));
  const FileDescriptor file = OpenFile(GetPath("file"));
  for (const char* name : {"directory", "file"}) {
    ASSERT_EQ(OpenAsUser(GetPath(name), O_RDONLY), 0);
    ASSERT_EQ(SetAttribute(GetSecondPath(name), kAccessAcl, MakeAcl(0750, 0)), 0);
    ASSERT_EQ(::chown(GetSecondPath(name).c_str(), kUser, kGroup), 0);
  }
  for (const char* name : {"directory", "file"}) {
    const auto set_acl = [&] { return SetAttribute(GetPath(name), kAccessAcl, MakeAcl(0770, 7)); };
    EXPECT_EQ(RunAs(kUser, kGroup, set_acl), 0) << name;
  }
}

TEST_F(ExtendedAttributeTest, TheAclOfTheMountPointExpiresWithItsAttributes) {
  if (!HasKernelVersion(6, 2)) GTEST_SKIP() << "the kernel caches that ACL until a stat";
  GetAttributes(GetPath(""));
  ASSERT_EQ(SetAttribute(GetSecondPath(""), kDefaultAcl, MakeAcl(0770, 7)), 0);
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(GetAttribute(GetPath(""), kDefaultAcl), MakeAcl(0770, 7));
}

TEST_F(ExtendedAttributeTest, ConcurrentCreatesInheritTheCurrentDefaultAcl) {
  fs::create_directory(GetPath("project"));
  ASSERT_EQ(SetAttribute(GetPath("project"), kAccessAcl, MakeAcl(0770, 7)), 0);
  const std::jthread creator([&](const std::stop_token& stop) {
    for (int index = 0; !stop.stop_requested(); ++index)
      OpenFile(GetPath(fmt::format("project/root-{}", index)));
  });
  for (std::uint16_t round = 0; round < 16; ++round) {
    const std::uint16_t bits = round % 8;
    ASSERT_EQ(SetAttribute(GetSecondPath("project"), kDefaultAcl, MakeAcl(0770, bits)), 0);
    const std::string name = fmt::format("project/user-{}", round);
    const auto create = [&] {
      return GetErrno(FileDescriptor(::creat(GetPath(name).c_str(), 0666)).get());
    };
    ASSERT_EQ(RunAs(kUser, kGroup, create), 0);
    EXPECT_EQ(GetAttribute(GetPath(name), kAccessAcl), MakeAcl(0660, bits));
    EXPECT_EQ(GetAttribute(GetSecondPath(name), kAccessAcl), MakeAcl(0660, bits));
  }
}

TEST_F(ExtendedAttributeTest, AChangeSetsOnlyTheChangeTimeAndRespectsTheLimit) {
  const std::string path = GetPath("file");
  WriteWholeFile(path, "text");
  const auto get_times = [&] {
    const struct stat status = GetAttributes(GetSecondPath("file"));
    return std::pair(std::pair(status.st_mtim.tv_sec, status.st_mtim.tv_nsec),
                     std::pair(status.st_ctim.tv_sec, status.st_ctim.tv_nsec));
  };
  const auto initial_times = get_times();
  const std::string value = GenerateText(kMaxUserAttributeBytes - 8 - 6, 1);
  EXPECT_EQ(SetAttribute(path, "user.a", value + "x"), ENOSPC);
  EXPECT_EQ(get_times(), initial_times);
  ASSERT_EQ(SetAttribute(path, "user.a", value), 0);
  EXPECT_EQ(GetAttribute(GetSecondPath("file"), "user.a"), value);
  EXPECT_EQ(get_times().first, initial_times.first);
  EXPECT_GT(get_times().second, initial_times.second);
}

TEST_F(ExtendedAttributeTest, CopiesAndADrainKeepTheAttributes) {
  if (!HasLocalAttributes()) GTEST_SKIP() << "the local file system lacks ACLs or user attributes";
  CreateTree(local_.GetPath("tree"));
  const auto expected = DescribeTree(local_.GetPath("tree"));
  fs::create_directory(GetPath("project"));
  ASSERT_EQ(SetAttribute(GetPath("project"), kDefaultAcl, MakeAcl(0777, 1)), 0);
  ASSERT_TRUE(IsOk(cluster().Run({"cp", "-rp", local_.GetPath("tree"), "sf:/project"})));
  EXPECT_EQ(DescribeTree(GetPath("project/tree")), expected);
  ASSERT_TRUE(IsOk(cluster().Run({"cp", "-rp", "sf:/project/tree", local_.GetPath("copy")})));
  EXPECT_EQ(DescribeTree(local_.GetPath("copy")), expected);

  // A replaced file keeps its own.
  for (const char* name : {"sf:/project/tree/plain", "sf:/project/tree/child/file"})
    ASSERT_TRUE(IsOk(cluster().Run({"cp", local_.GetPath("tree/plain"), name})));
  const ino_t original_id = GetAttributes(GetPath("project/tree/child/file")).st_ino;
  ASSERT_TRUE(IsOk(cluster().Run({"server", "drain", "--id", "0", "--migrate", "--keep"})));
  EXPECT_NE(GetAttributes(GetPath("project/tree/child/file")).st_ino, original_id);
  EXPECT_EQ(DescribeTree(GetSecondPath("project/tree")), expected);
}

TEST_F(ExtendedAttributeTest, TheCommandsApplyADefaultAclInsteadOfTheUmask) {
  fs::create_directories(local_.GetPath("tree"));
  WriteWholeFile(local_.GetPath("tree/file"), "text");
  for (const char* name : {"tree", "tree/file"})
    fs::permissions(local_.GetPath(name), fs::perms::all);
  ASSERT_EQ(SetAttribute(GetPath(""), kDefaultAcl, MakeAcl(0770, 7)), 0);
  ASSERT_TRUE(IsOk(cluster().Run({"cp", "-r", local_.GetPath("tree"), "sf:/"})));
  ASSERT_TRUE(IsOk(cluster().Run({"mkdir", "-p", "sf:/a/b"})));
  for (const char* name : {"tree", "tree/file", "a", "a/b"})
    EXPECT_EQ(GetAttribute(GetPath(name), kAccessAcl), MakeAcl(0770, 7)) << name;
}

}  // namespace
}  // namespace stripeflow::test
