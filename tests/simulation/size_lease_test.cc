#include "client/call.h"
#include "protocol/query_messages.h"
#include "protocol/size_batch_messages.h"
#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

class SizeLeaseTest : public RedundancyTest {
 protected:
  SizeLeaseTest() {
    // The first query only fetches the active format version.
    for (const auto& node : scenario_.clients())
      SF_EXPECT_OK(scenario_.Run(node->client().GetSize(file_, 1s, /*requests_lease=*/true)));
    scenario_.Write(file_, {0, kStripeSize});
    scenario_.RunFor(3s);
  }
  TimePoint GetTime() const { return scenario_.simulator.Now(); }
  EngineFilePtr OpenFile() const { return *ClientEngine::OpenFile(file_.handle); }
  ClientNode& holder() { return *scenario_.clients()[1]; }
  Result<LeasedSize> LeaseSize() {
    return scenario_.Run(holder().client().engine().LeaseSize(OpenFile(), GetTime() + 1s));
  }
  // As a mount of format version 8 does. Returns the expiry.
  TimePoint LeaseSizeWithoutRecall(bool is_grant_expected = true) {
    const TimePoint expiry = GetTime() + kReadLeaseTerm;
    const SizeBatchRequest request{{{.query = {file_.id()}, .requests_lease = true}}};
    bool has_all_leases = true;
    for (const auto& server : scenario_.servers()) {
      has_all_leases &=
          scenario_.Run(scenario_.CallServer(*server, request, expiry))->entries.at(0).is_leased;
    }
    EXPECT_EQ(has_all_leases, is_grant_expected);
    return expiry;
  }
  // Returns as soon as a query shows an extension that is still in progress.
  void QueryUntilExtended(const Callback& on_new_size) {
    ClientEngine& engine = scenario_.client().engine();
    const auto write = scenario_.Start(engine.Extend(OpenFile(), 2 * kStripeSize, GetTime() + 2s));
    while (*scenario_.Run(engine.GetSize(OpenFile(), GetTime() + 2s)) == kStripeSize) {
    }
    on_new_size();
    SF_EXPECT_OK(scenario_.Wait(write));
  }
  // An extension, an overwrite and a truncate.
  std::vector<std::function<void()>> ListChanges(std::size_t client_index) {
    const auto write = [this, client_index] {
      scenario_.Write(file_, {kStripeSize, kStripeSize}, client_index);
    };
    const auto truncate = [this, client_index] {
      SF_EXPECT_OK(scenario_.Run(scenario_.client(client_index).Truncate(file_, 1, kLongTimeout)));
    };
    return {write, write, truncate};
  }

  Scenario scenario_{config_};
  TrackedFile& file_ = scenario_.CreateFile();
};

TEST_P(SizeLeaseTest, QueriesAndReadsAtTheEndAskNoServerUnderALease) {
  CheckedClient& client = holder().client();
  SF_EXPECT_OK(scenario_.Run(client.GetSize(file_, 1s, /*requests_lease=*/true)));
  const auto count_reply_bytes = [&] {
    const std::uint64_t earlier_size = scenario_.fabric().GetReceivedSize(holder().host());
    EXPECT_EQ(scenario_.GetSize(file_, 1), kStripeSize);
    EXPECT_TRUE(scenario_.Read(file_, {kStripeSize, 1}, 1).empty());
    return scenario_.fabric().GetReceivedSize(holder().host()) - earlier_size;
  };
  EXPECT_EQ(count_reply_bytes(), 0);
  scenario_.RunFor(kReadLeaseTerm);
  EXPECT_GT(count_reply_bytes(), 0);
}

TEST_P(SizeLeaseTest, AChangeRecallsTheLeaseAndDoesNotWaitForItsExpiry) {
  for (const std::size_t writer_index : {0, 1}) {
    for (const auto& change : ListChanges(writer_index)) {
      const Result<LeasedSize> leased = LeaseSize();
      ASSERT_TRUE(leased.ok()) << leased.status().message();
      EXPECT_EQ(leased->size, scenario_.GetSize(file_, 0));
      change();
      EXPECT_TRUE(*leased->is_recalled);
      EXPECT_LT(GetTime(), leased->expiry);
      EXPECT_EQ(LeaseSize().status().code(), EAGAIN);
      scenario_.RunFor(1s);
    }
  }
}

TEST_P(SizeLeaseTest, AChangeWaitsOnlyForTheExpiryOfAPausedHoldersLease) {
  for (const auto& change : ListChanges(0)) {
    const Result<LeasedSize> leased = LeaseSize();
    ASSERT_TRUE(leased.ok()) << leased.status().message();
    holder().SetPaused(true);
    change();
    EXPECT_GE(GetTime(), leased->expiry);
    EXPECT_LT(GetTime(), leased->expiry + kReadLeaseTerm);
    holder().SetPaused(false);
    scenario_.RunFor(1s);
  }
}

TEST_P(SizeLeaseTest, AChangeReturnsOnlyAfterALeaseThatCannotBeRecalled) {
  for (const auto& change : ListChanges(0)) {
    const TimePoint expiry = LeaseSizeWithoutRecall();
    change();
    EXPECT_GE(GetTime(), expiry);
    scenario_.RunFor(1s);
    LeaseSizeWithoutRecall(/*is_grant_expected=*/false);
    scenario_.RunFor(3s);
  }
}

TEST_P(SizeLeaseTest, NoQueryShowsAnotherSizeDuringALeaseThatCannotBeRecalled) {
  const TimePoint expiry = LeaseSizeWithoutRecall();
  QueryUntilExtended([&] { EXPECT_GE(GetTime(), expiry); });
}

TEST_P(SizeLeaseTest, NoQueryShowsAnotherSizeDuringAPausedHoldersLease) {
  const Result<LeasedSize> leased = LeaseSize();
  ASSERT_TRUE(leased.ok()) << leased.status().message();
  holder().SetPaused(true);
  QueryUntilExtended([&] { EXPECT_GE(GetTime(), leased->expiry); });
  holder().SetPaused(false);
}

// The history checks each size and each read.
TEST_P(SizeLeaseTest, LeasedSizesStayExactUnderRandomChangesAndFaults) {
  simulator::Random& random = scenario_.simulator.random();
  const TimePoint end_time = GetTime() + 2min;
  const auto read_sizes = [&](CheckedClient& client) -> Task<> {
    while (GetTime() < end_time) {
      std::ignore = co_await client.GetSize(file_, 10s, /*requests_lease=*/true);
      const std::vector<Extent> extents = {{random.GenerateBelow(8 * kStripeSize), 1}};
      std::ignore = co_await client.Read(file_, extents, 10s);
      co_await SleepFor(client.loop(), random.GenerateSkewed(Duration(1ms), Duration(100ms)));
    }
  };
  for (const auto& node : scenario_.clients()) node->scope().Spawn(read_sizes(node->client()));
  for (std::uint64_t size = kStripeSize; GetTime() < end_time;) {
    scenario_.RunFor(random.GenerateBetween(Duration(100ms), Duration(500ms)));
    ServerNode& server = *random.Choose(scenario_.servers());
    const std::uint64_t fault = random.GenerateBelow(16);
    if (fault < 4) scenario_.fabric().HoldBytes(server.host(), holder().host());
    if (fault == 4) scenario_.fabric().DropConnections(server.host(), holder().host());
    if (fault == 5) {
      server.Kill();
      server.Start();
    }
    const std::size_t writer_index = fault < 4 ? 0 : random.GenerateBelow(2);
    if (size > 8 * kStripeSize) {
      size = random.GenerateBelow(size);
      SF_EXPECT_OK(scenario_.Run(scenario_.client(writer_index).Truncate(file_, size, 1min)));
    } else {
      const Extent extent{size, random.GenerateBetween(1, 2 * kStripeSize)};
      scenario_.Write(file_, extent, writer_index);
      size = extent.end();
    }
    scenario_.RunFor(random.GenerateBetween(Duration(0ms), Duration(50ms)));
    scenario_.fabric().ReleaseBytes(server.host(), holder().host());
    ASSERT_TRUE(scenario_.RunUntilHealthy());
  }
  for (const auto& node : scenario_.clients()) node->scope().CancelAll();
}

TEST_P(SizeLeaseTest, AFileWithASilentServerGetsNoLease) {
  scenario_.servers()[2]->SetPaused(true);
  EXPECT_FALSE(LeaseSize().ok());
  scenario_.servers()[2]->SetPaused(false);
}

TEST_P(SizeLeaseTest, ConcurrentQueriesOfManyFilesShareTheirRequests) {
  constexpr std::uint64_t kFileCount = 50;
  std::vector<FileHandle> handles;
  for (std::uint64_t size = 1; size <= kFileCount; ++size) {
    TrackedFile& file = scenario_.CreateFile(fmt::format("/{}", size));
    scenario_.Write(file, {0, size});
    handles.push_back(file.handle);
  }
  const auto query_size = [&](std::size_t index) -> Task<> {
    const EngineFilePtr file = *ClientEngine::OpenFile(handles[index]);
    const Result<std::uint64_t> size =
        co_await scenario_.client(1).engine().GetSize(file, scenario_.simulator.Now() + 1min);
    EXPECT_EQ(*size, index + 1);
  };
  const auto count_reply_bytes = [&](std::size_t concurrency) {
    const std::string& host = scenario_.clients()[1]->host();
    const std::uint64_t earlier_size = scenario_.fabric().GetReceivedSize(host);
    scenario_.Run(ForEachConcurrently(kFileCount, concurrency, query_size));
    return scenario_.fabric().GetReceivedSize(host) - earlier_size;
  };
  scenario_.GetSize(file_, 1);
  const std::uint64_t saved_frame_count = (kFileCount - 1) * config_.server_count;
  EXPECT_GE(count_reply_bytes(1),
            count_reply_bytes(kFileCount) + saved_frame_count * kFrameHeaderSize);
}

TEST_P(SizeLeaseTest, QueriesThatWaitForSlowServersSendTheOthersFewRequests) {
  constexpr std::size_t kQueryCount = 400;
  const auto count_reply_bytes = [&](Duration interval) {
    const std::uint64_t earlier_size = scenario_.fabric().GetReceivedSize(holder().host());
    const auto query_size = [&](std::size_t index) -> Task<> {
      CheckedClient& client = holder().client();
      co_await SleepFor(client.loop(), static_cast<std::int64_t>(index) * interval);
      EXPECT_EQ(*co_await client.engine().GetSize(OpenFile(), GetTime() + 1min), kStripeSize);
    };
    scenario_.Run(ForEachConcurrently(kQueryCount, kQueryCount, query_size));
    return scenario_.fabric().GetReceivedSize(holder().host()) - earlier_size;
  };
  const std::uint64_t single_batch_size = count_reply_bytes(0ms);
  for (const ServerId id : {0, 1}) scenario_.servers()[id]->SetSchedulingDelay(50ms);
  // With a request for each query, the two fast servers would send twice that many frames.
  EXPECT_LT(count_reply_bytes(4ms), single_batch_size + kQueryCount * kFrameHeaderSize);
}

SF_INSTANTIATE_REDUNDANCY_TEST(SizeLeaseTest);

}  // namespace
}  // namespace stripeflow::simulation
