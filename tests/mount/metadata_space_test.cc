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
  // Refusals start compactions, each of which may make some room until the next creates.
  const auto fill_etcd = [&] {
    int code = 0;
    while ((code = create_link(link_count)) == 0) ++link_count;
    EXPECT_EQ(code, ENOSPC);
    return GetFreeFileCount() == 0;
  };
  // Each answer must name the problem if etcd was full both before and after it.
  const auto query_while_full = [&](const auto& query) {
    std::string answer;
    EXPECT_TRUE(WaitUntil([&] {
      if (!fill_etcd()) return false;
      answer = query();
      const std::size_t full_link_count = link_count;
      return fill_etcd() && link_count == full_link_count;
    }));
    return answer;
  };
  EXPECT_THAT(query_while_full([&] { return cluster().GetStatus()["problems"].dump(); }),
              HasSubstr("etcd: it is"));
  EXPECT_THAT(query_while_full([&] { return cluster().Run({"doctor"}).output; }),
              HasSubstr("of its quota of 8"));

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
