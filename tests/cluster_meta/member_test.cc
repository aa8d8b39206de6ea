#include "cluster_meta/etcd_fixture.h"

namespace stripeflow::test {
namespace {

using ::testing::HasSubstr;

class EtcdMemberTest : public EtcdFixture {
 protected:
  EtcdMemberTest() : EtcdFixture(3) {}
};

// etcd alone would start it as a founding member, because no peer answers.
TEST_F(EtcdMemberTest, AMemberThatLostItsDataNeverVotes) {
  for (std::uint32_t index = 0; index < 3; ++index) cluster_.Kill(Etcd(index));
  cluster_.WipeDisk(Etcd(1));
  cluster_.Start(Etcd(1));
  EXPECT_TRUE(WaitUntil(
      [&] { return cluster_.ReadLog(Etcd(1)).find("waits for the member") != std::string::npos; }));
  cluster_.Start(Etcd(0));
  cluster_.Start(Etcd(2));
  EXPECT_TRUE(WaitUntil([&] { return !cluster_.FindPid(Etcd(1)); }));
  EXPECT_THAT(cluster_.ReadLog(Etcd(1)), HasSubstr("this member has served before"));
  EXPECT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/served-by-two"})));
}

}  // namespace
}  // namespace stripeflow::test
