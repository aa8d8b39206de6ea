#include <filesystem>

#include "cluster_meta/etcd_fixture.h"

namespace stripeflow::test {
namespace {

// The parameter tells whether the storage servers crash too.
class SingleEtcdMemberTest : public EtcdFixture, public testing::WithParamInterface<bool> {
 protected:
  SingleEtcdMemberTest() : EtcdFixture(1) {}
};

TEST_P(SingleEtcdMemberTest, ADiskThatLacksOnlyTheLastChangeIsNotServed) {
  std::vector<ProcessName> crashed_names = {Meta(0), Etcd(0)};
  if (GetParam()) crashed_names.insert(crashed_names.end(), {Server(0), Server(1)});
  const std::string data_directory = cluster_.GetDataDirectory(Etcd(0));
  const std::string copy_path = cluster_.GetScratchPath("copy");
  cluster_.Pause(Etcd(0));
  ASSERT_TRUE(IsOk(RunCommand({"cp", "-a", data_directory, copy_path})));
  cluster_.Resume(Etcd(0));
  const auto meta = ConnectToMeta();
  const CreateRequest create{.path = {.path = "/new"}, .type = FileType::kDirectory};
  ASSERT_TRUE(IsOk(loop_->RunTask(meta->Call(create, GetDeadline()))));
  for (const ProcessName name : crashed_names) cluster_.Kill(name);
  cluster_.WipeDisk(Etcd(0));
  std::filesystem::rename(copy_path, data_directory);
  for (const ProcessName name : crashed_names) cluster_.Start(name);

  Status status;
  ASSERT_TRUE(WaitUntil([&] {
    status = loop_->RunTask(meta->Call(LookupRequest{create.path}, loop_->Now() + 1s)).status();
    return status.code() != ETIMEDOUT || status.message().find("rolled back") != std::string::npos;
  }));
  EXPECT_THAT(status.message(), testing::HasSubstr("etcd was rolled back"));
}

INSTANTIATE_TEST_SUITE_P(ServersCrash, SingleEtcdMemberTest, testing::Bool());

}  // namespace
}  // namespace stripeflow::test
