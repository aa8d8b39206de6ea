#include <algorithm>

#include "protocol/commit_messages.h"
#include "unit/server/server_fixture.h"

namespace stripeflow {
namespace {

constexpr std::size_t kCallSize = 8 * kTestChunkSize;
constexpr std::size_t kDiskRate = 8 * kMiB;

// All times are virtual, so they are exact for the seed and independent of the machine.
class OverloadTest : public ServerFixture {
 protected:
  void StartCappedCluster() {
    StartCluster();
    drive_.options().bytes_per_second = kDiskRate;
    data_ = GenerateData(kCallSize);
  }

  // Starts one call on a new client, and appends its index to `finish_order_` when it succeeds.
  void StartWriter(Duration age = {}) {
    WriteRequest request = MakeWriteRequest(file_, kCallSize);
    request.age_us = age / 1us;
    const std::size_t index = writer_count_++;
    scope_.Spawn(AddClient().Write(request, index * kCallSize, data_),
                 [this, index](const Result<WriteAck>& ack) {
                   EXPECT_TRUE(ack.ok()) << ack.status().message();
                   finish_order_.push_back(index);
                 });
  }

  Duration WaitForWriters() {
    const TimePoint start_time = simulator_.Now();
    EXPECT_TRUE(simulator_.RunUntil([&] { return finish_order_.size() == writer_count_; }));
    return simulator_.Now() - start_time;
  }

  // The client sends `request` and is paused before it sees the answer.
  template <typename Request>
  void StartPausedClients(std::size_t count, const Request& request) {
    for (std::size_t index = 0; index < count; ++index) {
      RawClient& client = AddClient();
      ASSERT_TRUE(Run(client.Call(PingRequest{})).ok());
      paused_streams_.emplace_back(client.channel()).Send(request);
      ASSERT_TRUE(simulator_.RunUntil([&] { return client.channel().GetUnsentSize() == 0; }));
      client.process().Pause();
    }
  }

  std::string data_;
  std::size_t writer_count_ = 0;
  std::vector<std::size_t> finish_order_;
  std::list<RawStream> paused_streams_;
  TaskScope scope_;
};

// The store reorders the appends of one round, which has at most one pool of data.
class ServiceOrderTest : public OverloadTest {
 protected:
  void ExpectCallsStartInOrderAndFinishWithin(double round_count) {
    constexpr std::size_t kWriterCount = 400;
    constexpr std::size_t kCallCountPerPool = kTestBufferCount * kTestChunkSize / kCallSize;
    StartCappedCluster();
    std::uint64_t max_used_size = 0;
    for (std::size_t index = 0; index < kWriterCount; ++index) {
      StartWriter();
      simulator_.RunFor(2ms);
      max_used_size = std::max(max_used_size, GetStatus().writes.buffer_used_bytes);
    }
    WaitForWriters();
    EXPECT_LE(max_used_size, options_.flows.write_pool_size);
    EXPECT_EQ(GetStatus().revoked_credit_count, 0U);
    for (std::size_t index = 0; index < kWriterCount; ++index) {
      // Versions are assigned at Ready, so they record the order of service.
      RawStream stream(client_.channel());
      stream.Send(MakeReadRequest(file_, {index * kCallSize, kTestChunkSize}, 1));
      EXPECT_EQ(Run(stream.Receive<ReadData>())->pieces.at(0).version, MakeStamp(1, index + 1));
      EXPECT_NEAR(finish_order_[index], index, round_count * kCallCountPerPool);
    }
  }
};

TEST_F(ServiceOrderTest, WithConstantNetworkDelayCallsFinishWithinOnePool) {
  simulator::FabricOptions& network = simulator_.fabric().options();
  network.max_delay = network.min_delay;
  network.short_transfer_probability = 0;
  ExpectCallsStartInOrderAndFinishWithin(/*round_count=*/1);
}

TEST_F(ServiceOrderTest, LateChunkDelaysItsCallByOneMorePool) {
  ExpectCallsStartInOrderAndFinishWithin(/*round_count=*/2);
}

TEST_F(OverloadTest, RetryKeepsItsQueuePosition) {
  StartCappedCluster();
  for (int index = 0; index < 100; ++index) StartWriter();
  simulator_.RunFor(10ms);
  StartWriter(/*age=*/1s);
  WaitForWriters();
  EXPECT_LT(std::ranges::find(finish_order_, 100) - finish_order_.begin(), 20);
}

TEST_F(OverloadTest, LoadReportPredictsDelayAndRate) {
  StartCappedCluster();
  for (int index = 0; index < 200; ++index) StartWriter();
  simulator_.RunFor(1s);
  const LoadReport load = Run(client_.Call(PingRequest{}))->write_load;
  RawStream stream(client_.channel());
  const TimePoint start_time = simulator_.Now();
  OpenWrite(stream, MakeWriteRequest(file_, 1));
  const double wait_us = (simulator_.Now() - start_time) / 1us;
  EXPECT_NEAR(load.queue_delay_us, wait_us, wait_us / 2);
  EXPECT_NEAR(load.rate_kib_per_s * kKiB, kDiskRate, kDiskRate / 3.0);
}

class StalledFetchTest : public OverloadTest {
 protected:
  void ExpectFetchWithin(Duration max_delay, int stalled_count) {
    StartCappedCluster();
    Write(0, GenerateData(kTestChunkSize));
    const FetchFragmentRequest request{.file = file_, .key = {.version = MakeStamp(1, 1)}};
    for (int client_count = 0; client_count < stalled_count; ++client_count) {
      RawClient& stalled = AddClient();
      ASSERT_TRUE(Run(stalled.Call(PingRequest{})).ok());
      for (int index = 0; index < 500; ++index) {
        paused_streams_.emplace_back(stalled.channel()).Send(request);
      }
      ASSERT_TRUE(simulator_.RunUntil([&] { return stalled.channel().GetUnsentSize() == 0; }));
      stalled.process().Pause();
    }
    simulator_.RunFor(100ms);

    const TimePoint start_time = simulator_.Now();
    ASSERT_TRUE(Run(client_.Call(request)).ok());
    EXPECT_LT(simulator_.Now() - start_time, max_delay);
  }
};

TEST_F(StalledFetchTest, StalledFetchesLoseTheirPermitsToOtherClients) {
  ExpectFetchWithin(5s, /*stalled_count=*/1);
}

TEST_F(StalledFetchTest, ManyStalledClientsDoNotTakeTurns) {
  ExpectFetchWithin(5s, /*stalled_count=*/8);
}

TEST_F(OverloadTest, FullTableAnswersBusyAndAdmitsOlderCall) {
  options_.flows.max_flow_count = 20;
  options_.flows.credit_timeout = 1min;
  StartCappedCluster();
  StartPausedClients(19, MakeWriteRequest(file_, kCallSize));
  RawStream youngest(client_.channel());
  youngest.Send(MakeWriteRequest(file_, kCallSize));
  RawStream refused(client_.channel());
  refused.Send(MakeWriteRequest(file_, kCallSize));
  EXPECT_GT(Run(refused.Receive<Busy>())->retry_after_us, 0U);

  WriteRequest old_request = MakeWriteRequest(file_, kCallSize);
  old_request.age_us = 1'000'000;
  RawStream retry(client_.channel());
  retry.Send(old_request);
  EXPECT_TRUE(Run(youngest.Receive<Busy>()).ok());
  EXPECT_EQ(GetStatus().writes.active_count, 20U);
  EXPECT_EQ(GetStatus().writes.busy_count, 2U);
}

TEST_F(OverloadTest, OneConnectionCannotTakeAllFlowsOrBuffers) {
  options_.flows.max_flow_count_per_session = 10;
  StartCappedCluster();
  for (int index = 0; index < 11; ++index) {
    paused_streams_.emplace_back(client_.channel()).Send(MakeWriteRequest(file_, kCallSize));
  }
  EXPECT_TRUE(Run(paused_streams_.back().Receive<Busy>()).ok());
  StartWriter();
  EXPECT_LT(WaitForWriters(), options_.flows.credit_timeout);
}

TEST_F(OverloadTest, PausedWritersLoseTheirCreditsAndOthersProceed) {
  options_.flows.write_pool_size = 1024 * kTestChunkSize;
  StartCappedCluster();
  StartPausedClients(500, MakeWriteRequest(file_, kCallSize));
  StartWriter();
  EXPECT_LT(WaitForWriters(), 2 * options_.flows.credit_timeout);
  EXPECT_GT(GetStatus().revoked_credit_count, 0U);
}

TEST_F(OverloadTest, LateDataOnRevokedCreditIsDrainedAndAnsweredRetry) {
  StartCappedCluster();
  RawStream stream(client_.channel());
  const Ready ready = OpenWrite(stream, MakeWriteRequest(file_, kCallSize));
  client_.process().Pause();
  StartPausedClients(10, MakeWriteRequest(file_, kCallSize));
  ASSERT_TRUE(simulator_.RunUntil([&] { return GetStatus().revoked_credit_count > 0; }));
  const std::uint32_t session_count = GetStatus().session_count;

  simulator_.fabric().PartitionOneWay("server", "client");
  client_.process().Resume();
  const std::uint64_t received_size = simulator_.fabric().GetReceivedSize("server");
  stream.SendFragment(ready.grant.version, 0, GenerateData(kTestChunkSize));
  simulator_.RunFor(10ms);
  simulator_.fabric().HealAll();
  EXPECT_EQ(Run(stream.Receive<WriteAck>()).status().code(), kRetryError);
  EXPECT_GT(simulator_.fabric().GetReceivedSize("server"), received_size + kTestChunkSize);
  EXPECT_EQ(GetStatus().session_count, session_count);
  EXPECT_EQ(Read(0, 1), std::string(1, '\0'));
}

TEST_F(OverloadTest, UnusedCreditsAreKeptWhileNobodyWaits) {
  StartCappedCluster();
  RawStream stream(client_.channel());
  const Ready ready = OpenWrite(stream, MakeWriteRequest(file_, 1));
  simulator_.RunFor(30s);
  stream.SendFragment(ready.grant.version, 0, "x");
  EXPECT_TRUE(Run(stream.Receive<WriteAck>()).ok());
}

TEST_F(OverloadTest, CreditTimeoutAdaptsToSlowLink) {
  StartCappedCluster();
  simulator_.fabric().SetBandwidth("server", 512 * kKiB);
  // A full pool takes four times the initial timeout to cross this link, so some of these fail.
  std::vector<Task<Result<WriteAck>>> first_writes;
  while (first_writes.size() < 20) {
    first_writes.push_back(AddClient().Write(MakeWriteRequest(file_, kCallSize), 0, data_));
  }
  Run(WhenAll(std::move(first_writes)));
  const std::uint64_t revoked_count = GetStatus().revoked_credit_count;
  EXPECT_LE(revoked_count, kTestBufferCount);
  for (int index = 0; index < 100; ++index) StartWriter();
  WaitForWriters();
  EXPECT_EQ(GetStatus().revoked_credit_count, revoked_count);
}

TEST_F(OverloadTest, ClientsOnSlowLinksDoNotDelayAFastOne) {
  StartCappedCluster();
  std::list<RawClient> slow_clients;
  TaskScope slow_writes;
  while (slow_clients.size() < 12) {
    const std::string host = fmt::format("slow{}", slow_clients.size());
    RawClient& client = slow_clients.emplace_back(simulator_, host, credentials_);
    ASSERT_TRUE(Run(client.Call(PingRequest{})).ok());
    // Fast enough never to count as stalled.
    simulator_.fabric().SetBandwidth(host, 4 * kTestChunkSize);
    for (int index = 0; index < 16; ++index) {
      slow_writes.Spawn(client.Write(MakeWriteRequest(file_, kCallSize), 0, data_),
                        [](const Result<WriteAck>& /*ack*/) {});
    }
  }
  simulator_.RunFor(3s);
  const TimePoint start_time = simulator_.Now();
  Write(0, data_);
  EXPECT_LT(simulator_.Now() - start_time, 200ms);
}

TEST_F(OverloadTest, SlowClientAmongFastOnesIsNotStarved) {
  StartCappedCluster();
  RawClient slow_client(simulator_, "slow", credentials_);
  ASSERT_TRUE(Run(slow_client.Call(PingRequest{})).ok());
  // One chunk takes 2 s, four times the timeout that the other clients' delays give.
  simulator_.fabric().SetBandwidth("slow", kTestChunkSize / 2);
  WriteRequest request = MakeWriteRequest(file_, kTestChunkSize);
  // The slow call is the oldest one, so it is at the front of the queue on every attempt.
  request.age_us = 100'000;
  for (int index = 0; index < 1000; ++index) StartWriter();
  int attempt_count = 1;
  while (!Run(slow_client.Write(request, 0, data_.substr(0, kTestChunkSize))).ok()) {
    ++attempt_count;
    request.age_us = 60'000'000;
  }
  EXPECT_GT(attempt_count, 1);
  EXPECT_LE(attempt_count, 5);
  EXPECT_LT(finish_order_.size(), writer_count_);
}

TEST_F(OverloadTest, ReadersThatStopReadingAreClosedAndOthersProceed) {
  simulator_.fabric().options().socket_buffer_size = kTestChunkSize;
  options_.flows.read_pool_size = 1024 * kTestChunkSize;
  StartCappedCluster();
  Write(0, data_);
  StartPausedClients(300, MakeReadRequest(file_, {0, kCallSize}, kDefaultRingDepth));
  EXPECT_LE(GetStatus().reads.buffer_used_bytes, options_.flows.read_pool_size);
  const TimePoint start_time = simulator_.Now();
  EXPECT_TRUE(Read(0, kCallSize) == data_);
  EXPECT_LT(simulator_.Now() - start_time, 4 * options_.flows.credit_timeout);
  simulator_.RunFor(2 * options_.stall_timeout);
  EXPECT_EQ(GetStatus().reads.buffer_used_bytes, 0U);
  EXPECT_EQ(GetStatus().session_count, 1U);
}

TEST_F(OverloadTest, ManyPausedReadersCostOneTimeoutAndOnePoolOfLoads) {
  simulator_.fabric().options().socket_buffer_size = kTestChunkSize;
  StartCappedCluster();
  Write(0, data_);
  StartPausedClients(300, MakeReadRequest(file_, {0, kCallSize}, kDefaultRingDepth));
  const TimePoint start_time = simulator_.Now();
  EXPECT_TRUE(Read(0, kCallSize) == data_);
  EXPECT_LT(simulator_.Now() - start_time, 2 * options_.flows.credit_timeout);
  const DiskStatus disk = GetStatus().disk;
  EXPECT_LT(disk.cache_hit_count + disk.cache_miss_count, 2 * kTestBufferCount);
}

TEST_F(OverloadTest, ProbedClientIsServedOnceItResumes) {
  StartCappedCluster();
  StartPausedClients(100, MakeWriteRequest(file_, kCallSize));
  simulator_.RunFor(2s);
  EXPECT_LE(GetStatus().revoked_credit_count, kTestBufferCount);
  other_clients_.back().process().Resume();
  EXPECT_TRUE(Run(paused_streams_.back().Receive<Ready>()).ok());
}

TEST_F(OverloadTest, ReaderThatRetriesOnANewConnectionGetsALongerTimeout) {
  simulator_.fabric().options().socket_buffer_size = kTestChunkSize;
  StartCappedCluster();
  Write(0, data_);
  ReadRequest request = MakeReadRequest(file_, {0, kCallSize}, kDefaultRingDepth);
  request.age_us = 4'000'000;
  StartPausedClients(10, request);
  const std::uint32_t session_count = GetStatus().session_count;
  simulator_.RunFor(3s);
  EXPECT_EQ(GetStatus().session_count, session_count);
  simulator_.RunFor(2s);
  EXPECT_LT(GetStatus().session_count, session_count);
}

TEST_F(OverloadTest, WriteBacklogDelaysNeitherReadsNorControlCallsNorParity) {
  StartCappedCluster();
  Write(1000 * kCallSize, "data");
  for (int index = 0; index < 400; ++index) StartWriter();
  simulator_.RunFor(100ms);
  EXPECT_EQ(Read(1000 * kCallSize, 4), "data");
  EXPECT_EQ(GetSize(), 1000 * kCallSize + 4);
  EXPECT_TRUE(Run(client_.Call(CommitRequest{file_, {{0, MakeStamp(1, 0), 1}}})).ok());
  WriteRequest parity_request = MakeWriteRequest(file_, 1);
  parity_request.is_parity = true;
  RawStream parity(client_.channel());
  OpenWrite(parity, parity_request);
  EXPECT_LT(finish_order_.size(), 50U);
}

TEST_F(OverloadTest, ReadBacklogDoesNotDelayWrites) {
  simulator_.fabric().options().socket_buffer_size = kTestChunkSize;
  options_.flows.credit_timeout = 1min;
  StartCappedCluster();
  Write(0, data_);
  StartPausedClients(50, MakeReadRequest(file_, {0, kCallSize}, kDefaultRingDepth));
  StartWriter();
  EXPECT_LT(WaitForWriters(), 1s);
  EXPECT_EQ(GetStatus().reads.active_count, 50U);
}

}  // namespace
}  // namespace stripeflow
