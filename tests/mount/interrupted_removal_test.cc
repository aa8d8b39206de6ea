#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"
#include "mount/support/relayed_mount.h"

namespace stripeflow::test {
namespace {

using InterruptedRemovalTest = MountFixture;

TEST_F(InterruptedRemovalTest, AnOpenFileLivesUntilItsLastCloseIfTheUnlinkIsKilled) {
  const RelayedMount relayed(cluster());
  const auto& [relay, mount] = relayed;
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

TEST_F(InterruptedRemovalTest, AChangeThatFailsWithEintrIsNotApplied) {
  struct sigaction action {};
  struct sigaction old_action {};
  action.sa_handler = [](int /*signal*/) {};
  ::sigaction(SIGHUP, &action, &old_action);
  const auto call_until_uninterrupted = [](const auto& call) {
    int error = EINTR;
    while (error == EINTR) error = GetErrno(call());
    return error;
  };
  std::vector<std::jthread> threads;
  for (int index = 0; index < 16; ++index) {
    const std::string parent = GetPath(std::to_string(index));
    ASSERT_EQ(::mkdir(parent.c_str(), 0755), 0);
    threads.emplace_back([=, source = parent + "/old",
                          target = parent + "/new"](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        ASSERT_EQ(call_until_uninterrupted([&] { return ::mkdir(source.c_str(), 0755); }), 0);
        ASSERT_EQ(
            call_until_uninterrupted([&] { return ::rename(source.c_str(), target.c_str()); }), 0);
        ASSERT_EQ(call_until_uninterrupted([&] { return ::rmdir(target.c_str()); }), 0);
      }
    });
  }
  cluster().Pause(Meta(0));
  std::this_thread::sleep_for(100ms);
  for (std::jthread& thread : threads) ::pthread_kill(thread.native_handle(), SIGHUP);
  std::this_thread::sleep_for(2s);
  cluster().Resume(Meta(0));
  threads.clear();
  ::sigaction(SIGHUP, &old_action, nullptr);
}

}  // namespace
}  // namespace stripeflow::test
