#include "client/call.h"
#include "protocol/query_messages.h"
#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

class SizeLeaseTest : public RedundancyTest {
 protected:
  SizeLeaseTest() {
    scenario_.Write(file_, {0, kStripeSize});
    scenario_.RunFor(3s);
  }
  Result<LeasedSize> LeaseSize() {
    const EngineFilePtr file = *ClientEngine::OpenFile(file_.handle);
    return scenario_.Run(
        scenario_.client(1).engine().LeaseSize(file, scenario_.simulator.Now() + 1s));
  }

  Scenario scenario_{config_};
  TrackedFile& file_ = scenario_.CreateFile();
};

TEST_P(SizeLeaseTest, AnExtensionAndAnOverwriteReturnOnlyAfterTheLease) {
  for (const std::uint64_t expected_size : {kStripeSize, 2 * kStripeSize}) {
    const Result<LeasedSize> leased = LeaseSize();
    ASSERT_TRUE(leased.ok()) << leased.status().message();
    EXPECT_EQ(leased->size, expected_size);
    scenario_.Write(file_, {kStripeSize, kStripeSize});
    EXPECT_GE(scenario_.simulator.Now(), leased->expiry);
    EXPECT_EQ(LeaseSize().status().code(), EAGAIN);
    scenario_.RunFor(3s);
  }
}

TEST_P(SizeLeaseTest, NoQueryShowsAnotherSizeDuringTheLease) {
  const Result<LeasedSize> leased = LeaseSize();
  ASSERT_TRUE(leased.ok()) << leased.status().message();
  const auto write = scenario_.Start(scenario_.client().engine().Extend(
      *ClientEngine::OpenFile(file_.handle), 2 * kStripeSize, leased->expiry + 1s));
  const EngineFilePtr file = *ClientEngine::OpenFile(file_.handle);
  while (*scenario_.Run(scenario_.client(1).engine().GetSize(file, leased->expiry + 1s)) ==
         leased->size) {
  }
  EXPECT_GE(scenario_.simulator.Now(), leased->expiry);
  SF_EXPECT_OK(scenario_.Wait(write));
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

SF_INSTANTIATE_REDUNDANCY_TEST(SizeLeaseTest);

}  // namespace
}  // namespace stripeflow::simulation
