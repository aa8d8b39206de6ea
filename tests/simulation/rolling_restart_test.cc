#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

// One home of a group restarts before the parity is sent, and the next one is already down. If the
// whole group waited for it, every further restart could fence the group again.
TEST(RollingRestartTest, FencedGroupDoesNotWaitForTheNextServerThatIsDown) {
  constexpr std::uint32_t kMemberCount = 7;
  Scenario scenario({.server_count = kMemberCount + 1, .has_failover = false});
  scenario.Write(scenario.CreateFile("/connections"), {0, 64 * kKiB});
  TrackedFile& file = scenario.CreateFile();
  const auto get_home = [&](std::uint64_t index) -> ServerNode& {
    return scenario.GetHome(file, index * kStripeSize);
  };
  const Extent range = {0, kMemberCount * kStripeSize};
  const std::string& client_host = scenario.clients()[0]->host();
  scenario.fabric().HoldBytes(client_host, get_home(0).host());
  const auto write = scenario.Start(scenario.client().Write(file, {range}, kLongTimeout));
  scenario.RunFor(100ms);
  get_home(1).Kill();
  get_home(1).Start();
  scenario.RunFor(2s);
  get_home(2).Kill();
  scenario.fabric().ReleaseBytes(client_host, get_home(0).host());
  scenario.RunFor(2s);

  const auto groups = scenario.Run(get_home(kMemberCount).store()->ListGroups(file.id(), 0, 8));
  // The repair of the restarted home may have built a group too, which lacks the first fragment.
  std::vector<std::size_t> member_counts;
  for (const StoredGroup& stored : *groups) {
    const std::vector<GroupMember>& members = stored.group.members;
    const auto is_first = [&](const GroupMember& member) {
      return member.fragment.home == get_home(0).id();
    };
    if (std::ranges::any_of(members, is_first)) member_counts.push_back(members.size());
  }
  EXPECT_EQ(member_counts, std::vector<std::size_t>{kMemberCount - 2});
  get_home(3).Kill();
  get_home(2).Start();
  SF_EXPECT_OK(scenario.Wait(write));
  get_home(3).Start();
  scenario.RepairDisk(get_home(1), {});
  EXPECT_EQ(scenario.Read(file, range, 1).size(), range.size);
}

}  // namespace
}  // namespace stripeflow::simulation
