#include <sys/statvfs.h>
#include <unistd.h>

#include <fstream>

#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

using ::testing::HasSubstr;

class FullEtcdTest : public MountFixture {
 protected:
  std::uint64_t GetFreeFileCount() const {
    struct statvfs status {};
    EXPECT_EQ(::statvfs(GetPath("").c_str(), &status), 0);
    return status.f_favail;
  }
};

TEST_F(FullEtcdTest, CreatesFailWhileTheClusterKeepsServing) {
  constexpr std::uint64_t kQuota = 8 * kMiB;
  std::ofstream(cluster().directory().GetConfigPath(Etcd(0)), std::ios::app)
      << "quota = " << kQuota << '\n';
  cluster().Stop(Etcd(0));
  cluster().Up();
  std::ofstream(GetPath("file")) << "data";
  ASSERT_TRUE(WaitUntil([&] { return GetFreeFileCount() < kQuota / kKiB; }));
  EXPECT_GT(GetFreeFileCount(), 0);

  const std::string target(4000, 't');
  const auto create_link = [&](std::size_t index) {
    return ::symlink(target.c_str(), GetPath(std::to_string(index)).c_str()) == 0 ? 0 : errno;
  };
  std::size_t link_count = 0;
  // The first refusals start a compaction, which makes some room.
  ASSERT_TRUE(WaitUntil([&] {
    int code = 0;
    while ((code = create_link(link_count)) == 0) ++link_count;
    EXPECT_EQ(code, ENOSPC);
    return GetFreeFileCount() == 0;
  }));
  EXPECT_THAT(cluster().GetStatus()["problems"].dump(), HasSubstr("etcd: it is"));
  EXPECT_THAT(cluster().Run({"doctor"}).output, HasSubstr("of its quota of 8"));

  std::string text;
  std::ifstream(GetSecondPath("file")) >> text;
  EXPECT_EQ(text, "data");
  while (link_count > 0) ASSERT_EQ(::unlink(GetPath(std::to_string(--link_count)).c_str()), 0);
  EXPECT_TRUE(WaitUntil([&] { return create_link(0) == 0; }));
  cluster().WaitUntilHealthy();
  EXPECT_THAT(cluster().ReadLog(Meta(0)), Not(HasSubstr("database space exceeded")));
}

}  // namespace
}  // namespace stripeflow::test
