#include <filesystem>
#include <fstream>

#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

class FileToolsTest : public ::testing::Test {
 protected:
  std::string WriteLocalFile(const std::string& name, std::size_t size,
                             std::uint64_t seed = 1) const {
    std::string path = cluster_.GetScratchPath(name);
    fs::create_directories(fs::path(path).parent_path());
    std::ofstream(path) << AsString(GenerateBytes(size, seed));
    return path;
  }
  // `script` gets the executable as $0 and `argument` as $1.
  CommandResult RunScript(const std::string& script, const std::string& argument) const {
    return RunCommand({"bash", "-o", "pipefail", "-ec", script, STRIPEFLOW_EXECUTABLE, argument},
                      {cluster_.GetConfigVariable()});
  }
  CommandResult CompareWithCluster(const std::string& local_path,
                                   const std::string& cluster_path) const {
    return RunScript(fmt::format(R"("$0" cp {} - | cmp - "$1")", cluster_path), local_path);
  }

  const TestCluster cluster_{{"--servers", "2", "--capacity", "128MiB"}};
};

TEST_F(FileToolsTest, ATreeSurvivesARoundTrip) {
  const std::string tree = cluster_.GetScratchPath("tree");
  for (int index = 0; index < 60; ++index)
    WriteLocalFile(fmt::format("tree/d{}/f{}", index % 7, index), index * 101, index);
  WriteLocalFile("tree/[a,b] \n-\xff", 10);
  const std::string large_path = WriteLocalFile("tree/large", 13 * kMiB + 1);
  fs::permissions(large_path, fs::perms{0750});
  fs::last_write_time(large_path, fs::last_write_time(large_path) - 1000min);
  fs::create_directory(tree + "/empty");
  fs::create_symlink("d0/missing", tree + "/link");

  EXPECT_TRUE(FailsWith(cluster_.Run({"cp", tree, "sf:/"}), "pass -r"));
  EXPECT_EQ(ParseJsonOutput(cluster_.Run({"cp", "-rp", tree, "sf:/", "--json"}))["files"], 62);
  ASSERT_TRUE(IsOk(cluster_.Run({"cp", "-rp", "sf:/tree", "sf:/second"})));
  const std::string copy = cluster_.GetScratchPath("copy");
  ASSERT_TRUE(IsOk(cluster_.Run({"cp", "-rp", "sf:/second", copy})));
  EXPECT_TRUE(IsOk(RunCommand({"diff", "-r", "--no-dereference", tree, copy})));
  EXPECT_EQ(fs::status(copy + "/large").permissions(), fs::perms{0750});
  EXPECT_TRUE(fs::last_write_time(copy + "/large") == fs::last_write_time(large_path));

  EXPECT_TRUE(FailsWith(cluster_.Run({"rm", "sf:/tree"}), "pass -r"));
  EXPECT_TRUE(FailsWith(cluster_.Run({"rm", "-r", "sf:/"}), "refusing"));
  ASSERT_TRUE(IsOk(cluster_.Run({"rm", "-r", "sf:/tree", "sf:/second/"})));
  EXPECT_EQ(cluster_.Run({"ls"}).output, "");
}

TEST_F(FileToolsTest, HolesAreNotStored) {
  const std::string path = WriteLocalFile("sparse", 1000);
  fs::resize_file(path, 200 * kMiB);
  std::ofstream(path, std::ios::app) << "middle";
  fs::resize_file(path, 400 * kMiB + 1);
  ASSERT_TRUE(IsOk(cluster_.Run({"cp", path, "sf:/sparse"})));
  EXPECT_LT(ParseJsonOutput(cluster_.Run({"df", "--json"}))["used_bytes"], 16 * kMiB);
  EXPECT_TRUE(IsOk(CompareWithCluster(path, "sf:/sparse")));
}

TEST_F(FileToolsTest, AFailedCopyOrACopyOntoItselfKeepsTheTarget) {
  const std::string path = WriteLocalFile("small", 5 * kMiB);
  ASSERT_TRUE(IsOk(cluster_.Run({"cp", path, "sf:/file"})));
  EXPECT_TRUE(IsOk(cluster_.Run({"cp", "sf:/file", "sf:/./file"})));
  EXPECT_TRUE(IsOk(cluster_.Run({"cp", path, path})));
  EXPECT_TRUE(FailsWith(cluster_.Run({"cp", WriteLocalFile("large", 140 * kMiB), "sf:/file"}),
                        "cannot write sf:/file"));
  EXPECT_EQ(fs::file_size(path), 5 * kMiB);
  EXPECT_TRUE(IsOk(CompareWithCluster(path, "sf:/file")));
  EXPECT_EQ(cluster_.Run({"ls"}).output, "file\n");
}

TEST_F(FileToolsTest, ACopyOntoItselfLosesNoAcknowledgedWrite) {
  const Client client = cluster_.Connect();
  for (int round = 0; round < 5; ++round) {
    const File file = GetValue(client.Open("/file", {.can_write = true, .creates = true}));
    const auto write_value = [&](int value) {
      return file.Write(0, AsBytes(fmt::format("{:8}", value))).ok();
    };
    ASSERT_TRUE(write_value(0));
    const auto copy = cluster_.Spawn({"cp", "-p", "sf:/file", "sf:/file"});
    int last_value = 0;
    while (copy->IsRunning() && write_value(last_value + 1)) ++last_value;
    ASSERT_TRUE(IsOk(copy->Wait()));
    // The failed write may have been stored.
    EXPECT_GE(std::stoi(cluster_.Run({"cp", "sf:/file", "-"}).output), last_value);
  }
}

TEST_F(FileToolsTest, TheHolesOfAFileThatIsCopiedOntoItselfNeedNoSpace) {
  const Client client = cluster_.Connect();
  const File file = GetValue(client.Open("/file", {.can_write = true, .creates = true}));
  ASSERT_TRUE(file.Write(300 * kMiB, AsBytes(std::string("text"))).ok());
  ASSERT_TRUE(IsOk(cluster_.Run({"cp", "-p", "sf:/file", "sf:/file"})));
  EXPECT_EQ(RunScript(R"("$0" cp "$1" - | tail -c 4)", "sf:/file").output, "text");
  EXPECT_EQ(GetValue(client.Stat("/file")).size, 300 * kMiB + 4);
}

TEST_F(FileToolsTest, ATreeThatIsCopiedOntoItselfGetsNewLayouts) {
  const std::string path = WriteLocalFile("tree/inner/file", kMiB);
  WriteLocalFile("tree/empty", 0);
  ASSERT_TRUE(IsOk(cluster_.Run({"cp", "-r", cluster_.GetScratchPath("tree"), "sf:/"})));
  const Client client = cluster_.Connect();
  const Arguments copy = {"cp", "-r", "--json", "--stripe-size", "8KiB", "sf:/tree", "sf:/"};
  EXPECT_EQ(ParseJsonOutput(cluster_.Run(copy))["files"], 2);
  for (const char* name : {"/tree/inner/file", "/tree/empty"}) {
    EXPECT_EQ(GetValue(client.Stat(name)).stripe_size, 8 * kKiB) << name;
  }
  EXPECT_TRUE(IsOk(CompareWithCluster(path, "sf:/tree/inner/file")));
  EXPECT_EQ(cluster_.Run({"ls", "sf:/tree/inner"}).output, "file\n");
}

TEST_F(FileToolsTest, AReplacedFileKeepsItsOwnerAndMode) {
  const std::string source = WriteLocalFile("source", 10);
  const std::string target = WriteLocalFile("target", 20);
  fs::permissions(source, fs::perms{0644});
  fs::permissions(target, fs::perms{0600});
  const Client client = cluster_.Connect();
  ASSERT_TRUE(IsOk(cluster_.Run({"cp", target, "sf:/target"})));
  ASSERT_TRUE(IsOk(client.SetAttributes("/target", {.mode = 0660, .uid = 7, .gid = 8})));

  ASSERT_TRUE(IsOk(cluster_.Run({"cp", source, "sf:/target"})));
  ASSERT_TRUE(IsOk(cluster_.Run({"cp", "sf:/target", target})));
  const FileAttributes attributes = GetValue(client.Stat("/target"));
  EXPECT_EQ(std::tuple(attributes.mode & 0777, attributes.uid, attributes.gid),
            std::tuple(0660, 7, 8));
  EXPECT_EQ(fs::status(target).permissions(), fs::perms{0600});
  EXPECT_EQ(fs::file_size(target), 10U);
}

TEST_F(FileToolsTest, ACopiedDirectoryKeepsTheSetGroupIdBitThatItInherits) {
  const std::string source = cluster_.GetScratchPath("input");
  fs::create_directories(source + "/child");
  const Client client = cluster_.Connect();
  ASSERT_TRUE(IsOk(client.MakeDirectory("/project")));
  ASSERT_TRUE(IsOk(client.SetAttributes("/project", {.mode = 02775})));
  ASSERT_TRUE(IsOk(cluster_.Run({"cp", "-r", source, "sf:/project"})));
  EXPECT_NE(GetValue(client.Stat("/project/input/child")).mode & S_ISGID, 0U);
}

TEST_F(FileToolsTest, PipesAndDevicesAreStreamed) {
  const std::string path = WriteLocalFile("input", 9 * kMiB + 5);
  ASSERT_TRUE(IsOk(RunScript(R"(cat "$1" | "$0" cp - sf:/piped)", path)));
  EXPECT_TRUE(IsOk(CompareWithCluster(path, "sf:/piped")));
  EXPECT_TRUE(IsOk(RunScript(R"("$0" cp sf:/piped /dev/stdout >>"$1")", path)));
  EXPECT_EQ(fs::file_size(path), 2 * (9 * kMiB + 5));
}

TEST_F(FileToolsTest, ACopyToADescriptorDoesNotReplaceItsFile) {
  ASSERT_TRUE(IsOk(cluster_.Run({"cp", WriteLocalFile("input", 100), "sf:/file"})));
  const std::string link_path = cluster_.GetScratchPath("link");
  fs::create_symlink("/dev/stdout", link_path);
  for (const std::string& target :
       Arguments{"/dev/fd/1", "/dev/fd/3", "/proc/self/fd/3", "/dev/stderr", link_path}) {
    const std::string path = WriteLocalFile("output", 10);
    const std::string script =
        fmt::format(R"(exec >>"$1" 2>&1 3>&1; "$0" cp sf:/file {} && printf x)", target);
    EXPECT_TRUE(IsOk(RunScript(script, path))) << target;
    EXPECT_EQ(fs::file_size(path), 111) << target;
  }
  EXPECT_TRUE(FailsWith(
      RunScript(R"(ulimit -f 1000; "$0" cp "$1" /dev/fd/3 3>>"$1")", WriteLocalFile("output", 10)),
      "same file"));
  // The command's own descriptors are not the caller's.
  EXPECT_TRUE(FailsWith(RunScript(R"("$0" cp sf:/file /dev/fd/3 3>&-)", ""), "/dev/fd/3"));
}

TEST_F(FileToolsTest, ACopyToADescriptorOfAnotherProcessIsRefused) {
  ASSERT_TRUE(IsOk(cluster_.Run({"cp", WriteLocalFile("input", 100), "sf:/file"})));
  for (const char* target : {"/proc/$$/fd/3", "/proc/$$/task/$$/fd/3"}) {
    const std::string path = WriteLocalFile("output", 10);
    const std::string script = fmt::format(
        R"(exec 3>>"$1"; "$0" cp sf:/file {} || status=$?; printf x >&3; exit $status)", target);
    EXPECT_TRUE(FailsWith(RunScript(script, path), "a process has open")) << target;
    EXPECT_EQ(fs::file_size(path), 11) << target;
  }
  const std::string directory = cluster_.GetScratchPath("directory");
  fs::create_directory(directory);
  EXPECT_TRUE(IsOk(RunScript(R"(cd "$1" && "$0" cp sf:/file /proc/self/cwd)", directory)));
  EXPECT_EQ(fs::file_size(directory + "/file"), 100);
}

TEST_F(FileToolsTest, ATrailingSlashCreatesOnlyADirectory) {
  const std::string path = WriteLocalFile("input", 100);
  EXPECT_TRUE(FailsWith(cluster_.Run({"cp", "-r", path, "sf:/missing/"}), "not a directory"));
  ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/source"})));
  EXPECT_TRUE(IsOk(cluster_.Run({"cp", "-r", "sf:/source", "sf:/missing/"})));
}

TEST_F(FileToolsTest, ALocalPathRemovesNothingInTheCluster) {
  ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/results"})));
  for (const char* path : {"results", "./results", "/results"}) {
    EXPECT_TRUE(FailsWith(cluster_.Run({"rm", "-rf", path}), "must start with sf:"));
  }
  EXPECT_TRUE(IsOk(cluster_.Run({"stat", "sf:/results"})));
}

TEST_F(FileToolsTest, NamespaceCommandsReportWhatTheyDid) {
  ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "-p", "sf:/a/b", "sf:/a"})));
  EXPECT_TRUE(FailsWith(cluster_.Run({"mkdir", "sf:/a"}), "/a"));
  const std::string path = WriteLocalFile("na\x1bme", 123);
  ASSERT_TRUE(IsOk(cluster_.Run({"cp", path, "sf:/a/b/", "--stripe-size", "1MiB"})));
  EXPECT_TRUE(FailsWith(cluster_.Run({"cp", path, "sf:/missing/"}), "not a directory"));
  ASSERT_TRUE(IsOk(cluster_.Run({"mv", "sf:/a/b", "sf:/c"})));
  EXPECT_TRUE(FailsWith(cluster_.Run({"mv", "sf:/c", "local"}), "must start with sf:"));

  EXPECT_EQ(cluster_.Run({"ls", "-R"}).output, "a\nc\nc/na\\x1bme\n");
  EXPECT_THAT(cluster_.Run({"ls", "-l", "sf:/c"}).output, HasSubstr(" 123 "));
  const nlohmann::json entry =
      ParseJsonOutput(cluster_.Run({"ls", "sf:/c", "--json"}))["entries"][0];
  EXPECT_EQ(entry["name"], "na\x1bme");
  EXPECT_EQ(entry["stripe_size"], kMiB);
  EXPECT_TRUE(FailsWith(cluster_.Run({"stat", "sf:/absent"}), "/absent"));
  EXPECT_TRUE(FailsWith(cluster_.Run({"rm", "sf:/absent"}), "/absent"));
  EXPECT_TRUE(IsOk(cluster_.Run({"rm", "-f", "sf:/absent"})));
}

TEST_F(FileToolsTest, ASymbolicLinkNeverReplacesItsOwnTarget) {
  const std::string path = WriteLocalFile("tree/data/file", 1000);
  fs::create_directory(cluster_.GetScratchPath("tree/links"));
  fs::create_symlink("../data/file", cluster_.GetScratchPath("tree/links/file"));
  ASSERT_TRUE(IsOk(cluster_.Run({"cp", "-r", cluster_.GetScratchPath("tree"), "sf:/"})));
  EXPECT_TRUE(
      FailsWith(cluster_.Run({"cp", "-r", "sf:/tree/links/.", "sf:/tree/data"}), "same file"));
  EXPECT_TRUE(FailsWith(cluster_.Run({"mv", "sf:/tree/links/file", "sf:/tree/data"}), "same file"));
  EXPECT_TRUE(IsOk(CompareWithCluster(path, "sf:/tree/data/file")));

  ASSERT_TRUE(IsOk(cluster_.Run({"cp", WriteLocalFile("other", 1), "sf:/tree/links"})));
  EXPECT_TRUE(IsOk(cluster_.Run({"mv", "sf:/tree/links/file", "sf:/tree/links/other"})));
  EXPECT_TRUE(IsOk(CompareWithCluster(path, "sf:/tree/links/other")));
}

TEST_F(FileToolsTest, TheReportNeverJoinsTheCopiedData) {
  EXPECT_TRUE(FailsWith(cluster_.Run({"cp", "--json", WriteLocalFile("file", 1), "/dev/stdout"}),
                        "both need the standard output"));
}

}  // namespace
}  // namespace stripeflow::test
