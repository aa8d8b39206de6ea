#include <future>

#include "support/test_cluster.h"
#include "tools/file_tree.h"

namespace stripeflow::test {
namespace {

void ExpectRemovalBesideAnother(const DirectoryPtr& parent) {
  constexpr int kDirectoryCount = 60;
  for (int round = 0; round < 4; ++round) {
    const DirectoryPtr root = GetValue(parent->MakeDirectory("run", 0755));
    for (int index = 0; index < kDirectoryCount; ++index)
      ASSERT_TRUE(IsOk(root->MakeDirectory(std::to_string(index), 0755)));
    ASSERT_TRUE(IsOk(root->CreateSymlink("target", "link")));
    const std::future<void> other_removal = std::async(std::launch::async, [&] {
      for (int index = 0; index < kDirectoryCount; ++index)
        std::ignore = root->RemoveDirectory(std::to_string(index));
    });
    ASSERT_TRUE(IsOk(RemoveTree({parent, "run"}, [](std::size_t, std::size_t) {})));
    ASSERT_EQ(parent->LookUp("run").status().code(), ENOENT);
  }
}

TEST(TreeRemovalTest, ASubdirectoryThatVanishesInTheClusterDoesNotStopIt) {
  const TestCluster cluster({"--servers", "1"});
  ExpectRemovalBesideAnother(
      GetValue(ConnectClusterFileSystem({.config_path = cluster.GetConfigPath()})));
}

TEST(TreeRemovalTest, ALocalSubdirectoryThatVanishesDoesNotStopIt) {
  const TemporaryDirectory directory;
  ExpectRemovalBesideAnother(GetValue(CreateLocalFileSystem()->OpenDirectory(directory.path())));
}

}  // namespace
}  // namespace stripeflow::test
