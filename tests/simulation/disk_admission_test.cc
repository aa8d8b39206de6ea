#include "simulation/scenario.h"

// A server that starts before its disk is mounted sees an empty directory.
namespace stripeflow::simulation {
namespace {

constexpr Extent kWholeFile = {0, 40 * kStripeSize};

// Starts `server` on an empty drive, and returns the contents that it had.
simulator::DriveContents StartWithoutDisk(ServerNode& server) {
  server.Kill();
  simulator::DriveContents contents = server.drive().contents();
  server.ReplaceDrive({});
  server.Start();
  return contents;
}

TEST(DiskAdmissionTest, AStartOfAllServersWithoutTheirDisksLosesNothing) {
  Scenario scenario({});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kWholeFile);
  std::vector<simulator::DriveContents> disks;
  for (const auto& server : scenario.servers()) disks.push_back(StartWithoutDisk(*server));
  scenario.RunFor(1min);
  for (const auto& server : scenario.servers()) {
    server->ReplaceDrive(disks[server->id()]);
    server->Start();
  }
  ASSERT_TRUE(scenario.RunUntilHealthy());
  EXPECT_EQ(scenario.Read(file, kWholeFile, 1).size(), kWholeFile.size);
}

TEST(DiskAdmissionTest, AStartWithoutTheDiskBesideALostOneLosesNothing) {
  Scenario scenario({});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kWholeFile);
  scenario.servers()[1]->ReplaceDrive({});
  scenario.RunFor(1min);
  ServerNode& server = *scenario.servers()[2];
  const simulator::DriveContents disk = StartWithoutDisk(server);
  scenario.RunFor(1min);
  server.ReplaceDrive(disk);
  server.Start();
  scenario.RepairDisk(*scenario.servers()[1], {});
  EXPECT_EQ(scenario.Read(file, kWholeFile, 1).size(), kWholeFile.size);
}

}  // namespace
}  // namespace stripeflow::simulation
