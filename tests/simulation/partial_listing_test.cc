#include "simulation/failover_fixture.h"

// The acting owner of a rebuilt shard loads a range while a write to it has no group yet, so that
// only the delegate describes it.
namespace stripeflow::simulation {
namespace {

class PartialListingTest : public FailoverTest {
 protected:
  void SetUp() override {
    config_.lease_duration = 10s;
    Start(/*rebuild_delay=*/0s);
    const ServerId home = scenario_->GetHome(*file_, 0).id();
    GetServer(home).CutPower();
    WaitForRebuild(home);
    owner_ = GetShard(home).acting_owner;
    other_offset_ = (scenario_->GetHome(*file_, kStripeSize).id() == owner_ ? 2 : 1) * kStripeSize;
  }

  // The write sends no parity before this server has its other unit.
  ServerNode& GetOtherHome() { return scenario_->GetHome(*file_, other_offset_); }

  // `disturb` gets the delegate, and a function that starts the read.
  void ExpectWritesToAppear(const std::function<void(ServerNode&, const Callback&)>& disturb) {
    const std::uint64_t row_size = config_.server_count * kStripeSize;
    int disturbed_count = 0;
    for (std::uint64_t round = 1; round <= 8; ++round) {
      const Extent unit = {round * 1024 * row_size, kStripeSize};
      const Extent other_unit = {unit.offset + other_offset_, kStripeSize};
      SF_EXPECT_OK(
          scenario_->Run(scenario_->client().Extend(*file_, other_unit.end(), kLongTimeout)));
      scenario_->GetSize(*file_, 1);
      const std::vector<std::uint64_t> earlier_bytes = ListUsedBytes();
      scenario_->fabric().Partition(scenario_->clients()[0]->host(), GetOtherHome().host());
      const auto write =
          scenario_->Start(scenario_->client().Write(*file_, {unit, other_unit}, 1min));
      scenario_->RunFor(300ms);
      // These holes evict the write's location from the acting owner's cache.
      for (std::uint64_t index = 0; index < 100; ++index)
        scenario_->Read(*file_, {(100 + 4 * index) * row_size, 1}, 1);
      const std::vector<std::uint64_t> used_bytes = ListUsedBytes();
      const ServerId delegate =
          std::ranges::mismatch(used_bytes, earlier_bytes, std::less_equal()).in1 -
          used_bytes.begin();
      std::shared_ptr<std::optional<Status>> read;
      if (delegate < config_.server_count && delegate != owner_) {
        ++disturbed_count;
        disturb(GetServer(delegate), [&] {
          read = scenario_->Start(scenario_->client(1).Read(*file_, {unit}, 1min), 1);
        });
      }
      scenario_->fabric().HealAll();
      SF_EXPECT_OK(scenario_->Wait(write));
      EXPECT_NE(scenario_->Read(*file_, unit, 1), ByteVector(kStripeSize));
      if (read) SF_EXPECT_OK(scenario_->Wait(read));
      if (read && !GetServer(delegate).is_running()) GetServer(delegate).Start();
      scenario_->RunFor(30s);
    }
    EXPECT_GT(disturbed_count, 0);
  }

 private:
  std::vector<std::uint64_t> ListUsedBytes() {
    std::vector<std::uint64_t> used_bytes;
    for (const auto& server : scenario_->servers())
      used_bytes.push_back(server->GetStatus().space.used_bytes);
    return used_bytes;
  }

  ServerId owner_ = kNoServer;
  std::uint64_t other_offset_ = 0;
};

TEST_F(PartialListingTest, PausedDelegateDoesNotHideTheWrite) {
  ExpectWritesToAppear([&](ServerNode& delegate, const Callback& start_read) {
    delegate.SetPaused(true);
    start_read();
    scenario_->RunFor(2s);
    delegate.SetPaused(false);
  });
}

TEST_F(PartialListingTest, StoppedDelegateBesideAPausedServerDoesNotHideTheWrite) {
  ExpectWritesToAppear([&](ServerNode& delegate, const Callback& start_read) {
    delegate.RequestStop();
    scenario_->RunFor(500ms);
    GetOtherHome().SetPaused(true);
    start_read();
    scenario_->RunFor(700ms);
    GetOtherHome().SetPaused(false);
    scenario_->RunFor(200ms);
  });
}

}  // namespace
}  // namespace stripeflow::simulation
