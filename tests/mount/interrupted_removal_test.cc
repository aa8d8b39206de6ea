#include <thread>

#include "check/relay.h"
#include "cluster/port_reservation.h"
#include "config/client_config.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

using InterruptedRemovalTest = MountFixture;

TEST_F(InterruptedRemovalTest, AnOpenFileLivesUntilItsLastCloseIfTheUnlinkIsKilled) {
  const std::string address = GetValue(PortReservation().ReserveAddresses(1))[0];
  const ClientConfig config = GetValue(LoadClientConfig(cluster().GetConfigPath()));
  const auto relay = GetValue(check::Relay::Create(address, config.meta_addresses[0]));
  const std::string config_path = cluster().GetScratchPath("client.toml");
  WriteWholeFile(config_path,
                 fmt::format("meta = [{:?}]\nkey_file = {:?}\n", address, config.key_file));
  const TestMount mount(cluster(), {"--config", config_path});
  FileDescriptor file = OpenFile(mount.GetPath("file"), O_RDWR | O_CREAT | O_CLOEXEC);
  WriteAt(file, 0, "text");
  const Client client = cluster().Connect();
  const File remote = GetValue(client.Open("/file", {}));

  relay->SetCondition({.blocks_replies = true});
  Subprocess removal({"unlink", mount.GetPath("file")});
  // Each iteration allows one round trip, and ends with the next reply blocked.
  ASSERT_TRUE(WaitUntil([&] {
    relay->SetCondition({.blocks_requests = true});
    std::this_thread::sleep_for(100ms);
    relay->SetCondition({.blocks_replies = true});
    return WaitUntil([&] { return client.Stat("/file").status().code() == ENOENT; }, 300ms);
  }));
  removal.SendSignal(SIGKILL);
  removal.Wait();
  relay->SetCondition({});

  // The mount closes an idle session within 20 s, which deletes its orphans.
  const auto is_deleted = [&] { return remote.GetSize().status().code() == ESTALE; };
  ASSERT_FALSE(WaitUntil(is_deleted, 22s));
  EXPECT_EQ(ReadAt(file, 0, 100), "text");
  file = FileDescriptor();
  EXPECT_TRUE(WaitUntil(is_deleted));
}

}  // namespace
}  // namespace stripeflow::test
