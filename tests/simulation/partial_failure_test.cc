#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

struct FailureSettings {
  const char* name;
  Redundancy redundancy;
  bool has_failover;
  Duration write_timeout;
};

void PrintTo(const FailureSettings& settings, std::ostream* output) { *output << settings.name; }

class PartialFailureTest : public testing::TestWithParam<FailureSettings> {
 protected:
  // Cuts a server's power when it has 40% of its share of a write. Returns the write's status.
  static Status InterruptWrite(Scenario& scenario, TrackedFile& file, Extent extent,
                               Duration timeout) {
    ServerNode& server = scenario.GetHome(file, 0);
    const std::uint64_t kill_size = scenario.fabric().GetReceivedSize(server.host()) +
                                    extent.size / scenario.servers().size() * 4 / 10;
    const TimePoint deadline = scenario.simulator.Now() + timeout;
    const auto write = scenario.Start(scenario.client().Write(file, {extent}, timeout));
    EXPECT_TRUE(scenario.simulator.RunUntil(
        [&] { return scenario.fabric().GetReceivedSize(server.host()) >= kill_size; }));
    server.CutPower();
    Status status = scenario.Wait(write);
    EXPECT_TRUE(status.ok() || scenario.simulator.Now() >= deadline) << status.message();
    EXPECT_LT(scenario.simulator.Now(), deadline + 100ms);
    return status;
  }

  // Calls `verify` after the failover, if there is one, and during and after the server's return.
  static void FailWrite(Scenario& scenario, TrackedFile& file, Extent extent,
                        const Callback& verify) {
    EXPECT_EQ(InterruptWrite(scenario, file, extent, GetParam().write_timeout).code(), ETIMEDOUT);
    if (CanFailOver()) verify();
    scenario.GetHome(file, 0).Start();
    verify();
    ASSERT_TRUE(scenario.RunUntilHealthy());
    verify();
  }

  static bool CanFailOver() {
    return GetParam().has_failover && GetParam().redundancy == Redundancy::kParity;
  }

  static constexpr Extent kRange = {0, 4 * kMiB};
  const ClusterConfig config_ = {.redundancy = GetParam().redundancy,
                                 .has_failover = GetParam().has_failover};
};
// With parity and failover, a write fails only if its timeout ends before the failover.
INSTANTIATE_TEST_SUITE_P(, PartialFailureTest,
                         testing::Values(FailureSettings{"None", Redundancy::kNone, true, 10s},
                                         FailureSettings{"Parity", Redundancy::kParity, true, 3s},
                                         FailureSettings{"ParityWithoutFailover",
                                                         Redundancy::kParity, false, 10s}),
                         testing::PrintToStringParamName());

TEST_P(PartialFailureTest, FailedOverwriteLeavesOldOrNewBytesAndRetryConverges) {
  Scenario scenario(config_);
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kRange);
  const ByteVector old_bytes = scenario.Read(file, kRange, 1);
  FailWrite(scenario, file, kRange, [&] {
    const ByteVector mixed_bytes = scenario.Read(file, kRange, 1);
    EXPECT_EQ(mixed_bytes.size(), kRange.size);
    EXPECT_TRUE(mixed_bytes != old_bytes);
  });
  scenario.Write(file, kRange);
  EXPECT_EQ(scenario.Read(file, kRange, 1).size(), kRange.size);
}

TEST_P(PartialFailureTest, FailedAppendLeavesTheSizeUnchanged) {
  Scenario scenario(config_);
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, {0, 1000});
  FailWrite(scenario, file, {1000, kRange.size}, [&] {
    EXPECT_EQ(scenario.GetSize(file, 1), 1000);
    EXPECT_EQ(scenario.Read(file, kRange, 1).size(), 1000);
  });
}

// The deadlines fall before, during and after the failover. The history checks each byte and size.
TEST_P(PartialFailureTest, RetryDuringTheAbsenceConvergesForEachDeadline) {
  constexpr Extent kExtent = {0, 512 * kKiB};
  Status status;
  for (Duration timeout = 3s; timeout <= 10s; timeout += 500ms) {
    SCOPED_TRACE(fmt::format("timeout_ms={}", timeout / 1ms));
    Scenario scenario(config_);
    TrackedFile& file = scenario.CreateFile();
    scenario.Write(file, {0, kExtent.size / 2});
    status = InterruptWrite(scenario, file, kExtent, timeout);
    const auto retry = scenario.Start(scenario.client().Write(file, {kExtent}, kLongTimeout));
    scenario.RunFor(10s);
    EXPECT_EQ(retry->has_value(), CanFailOver());
    scenario.GetHome(file, 0).Start();
    SF_EXPECT_OK(scenario.Wait(retry));
    ASSERT_TRUE(scenario.RunUntilHealthy());
    EXPECT_EQ(scenario.Read(file, kRange, 1).size(), kExtent.size);
  }
  EXPECT_EQ(status.ok(), CanFailOver());
}

// From each moment of a call on, the bytes that client 0 sends are delayed. They are released when
// the call has failed and client 1 has changed the file. The history checks that they do nothing.
class DelayedCallTest : public RedundancyTest {
 protected:
  using CallFactory = Function<Task<Status>(CheckedClient&, TrackedFile&)>;
  using Check = Function<void(Scenario&, TrackedFile&)>;

  void DelayAtEachMoment(const CallFactory& make_call, const Check& change, const Check& verify) {
    int failure_count = 0;
    for (Duration delay = 0us;; delay += 100us) {
      SCOPED_TRACE(delay / 1us);
      Scenario scenario(config_);
      TrackedFile& file = scenario.CreateFile();
      scenario.Write(file, kRange);
      const auto call = scenario.Start(make_call(scenario.client(), file));
      scenario.RunFor(delay);
      if (call->has_value()) break;
      for (const Node* node : scenario.ListNodes())
        scenario.fabric().HoldBytes("client0", node->host());
      failure_count += scenario.Wait(call).ok() ? 0 : 1;
      scenario.clients()[0]->Kill();
      // Every other time, the change gets its versions from a later incarnation of one home.
      if (failure_count % 2 == 0) {
        scenario.GetHome(file, 0).CutPower();
        scenario.GetHome(file, 0).Start();
      }
      change(scenario, file);
      scenario.fabric().HealAll();
      scenario.RunFor(3s);
      verify(scenario, file);
    }
    EXPECT_GT(failure_count, 1);
  }

  static void Overwrite(Scenario& scenario, TrackedFile& file) { scenario.Write(file, kRange, 1); }
  static void ExpectWholeFile(Scenario& scenario, TrackedFile& file) {
    EXPECT_EQ(scenario.Read(file, kRange, 1).size(), kRange.size);
    EXPECT_EQ(scenario.GetSize(file, 1), kRange.size);
  }
  static void CreateNewerFiles(Scenario& scenario, TrackedFile& /*file*/) {
    for (const std::string name : {"/file", "/target"}) {
      std::ignore = scenario.Run(scenario.client(1).Move(name, kNoName, kLongTimeout));
      SF_EXPECT_OK(scenario.Run(scenario.client(1).Create(name, 0, 0, kLongTimeout)));
    }
  }
  static void ExpectNewerFiles(Scenario& scenario, TrackedFile& /*file*/) {
    SF_EXPECT_OK(scenario.Run(scenario.client(1).Lookup("/file", kLongTimeout)));
    SF_EXPECT_OK(scenario.Run(scenario.client(1).Lookup("/target", kLongTimeout)));
  }

  static constexpr Extent kRange = {0, 6 * kStripeSize};
  // Too short for the client to give up the delayed connections and succeed on new ones.
  static constexpr Duration kTimeout = 50ms;
};
SF_INSTANTIATE_REDUNDANCY_TEST(DelayedCallTest);

TEST_P(DelayedCallTest, WriteDoesNotReplaceANewerWrite) {
  DelayAtEachMoment([](CheckedClient& client,
                       TrackedFile& file) { return client.Write(file, {kRange}, kTimeout); },
                    Overwrite, ExpectWholeFile);
}

TEST_P(DelayedCallTest, WriteDoesNotUndoANewerTruncate) {
  DelayAtEachMoment(
      [](CheckedClient& client, TrackedFile& file) {
        return client.Write(file, {{kStripeSize, kRange.size}}, kTimeout);
      },
      [](Scenario& scenario, TrackedFile& file) {
        SF_EXPECT_OK(scenario.Run(scenario.client(1).Truncate(file, 0, kLongTimeout)));
      },
      [](Scenario& scenario, TrackedFile& file) {
        EXPECT_EQ(scenario.GetSize(file, 1), 0);
        SF_EXPECT_OK(scenario.Run(scenario.client(1).Extend(file, kRange.size, kLongTimeout)));
        ExpectWholeFile(scenario, file);
      });
}

TEST_P(DelayedCallTest, TruncateDoesNotCutANewerWrite) {
  DelayAtEachMoment(
      [](CheckedClient& client, TrackedFile& file) { return client.Truncate(file, 0, kTimeout); },
      Overwrite, ExpectWholeFile);
}

TEST_P(DelayedCallTest, UnlinkDoesNotRemoveANewerFile) {
  DelayAtEachMoment(
      [](CheckedClient& client, TrackedFile&) { return client.Move("/file", kNoName, kTimeout); },
      CreateNewerFiles, ExpectNewerFiles);
}

TEST_P(DelayedCallTest, RenameDoesNotMoveOrReplaceANewerFile) {
  DelayAtEachMoment(
      [](CheckedClient& client, TrackedFile&) { return client.Move("/file", "/target", kTimeout); },
      CreateNewerFiles, ExpectNewerFiles);
}

}  // namespace
}  // namespace stripeflow::simulation
