#include "meta/events/event_log.h"
#include "meta/events/event_sorter.h"
#include "unit/meta/counting_store.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

class LateCallTest : public MetaFixture {
 protected:
  LateCallTest() { StartServers(2); }

  // Of all services.
  std::size_t CountExecutedCalls(std::string_view name) const {
    const std::string sample = fmt::format("meta_call_latency_seconds_count{{call=\"{}\"}}", name);
    std::size_t count = 0;
    for (const ServiceProcess& process : services_) {
      const std::string metrics = process.service->CollectMetrics().Serialize();
      count += std::stoul(metrics.substr(metrics.find(sample) + sample.size()));
    }
    return count;
  }

  // Each creates a directory, through all services or the one at `service_index`.
  std::vector<Task<Result<CreateReply>>> PrepareCreates(std::size_t client_count,
                                                        std::size_t call_count,
                                                        std::optional<std::size_t> service_index) {
    std::vector<Task<Result<CreateReply>>> calls;
    while (clients_.size() < client_count) {
      clients_.push_back(StartClient(fmt::format("client{}", clients_.size()), service_index));
      MetaClient& meta = clients_.back()->meta;
      // A client's first mutation also fetches the request epoch.
      const CreateRequest first{.path = {.path = "/first"}, .is_exclusive = false};
      EXPECT_TRUE(RunTask(meta.Call(first, GetDeadline())).ok());
      for (std::size_t index = 0; index < call_count; ++index) {
        const CreateRequest request{.path = {.path = fmt::format("/{}", calls.size())},
                                    .type = FileType::kDirectory};
        calls.push_back(meta.Call(request, TimePoint::max()));
      }
    }
    return calls;
  }

  // Returns how many of 2,000 concurrent creates start at once.
  std::size_t CountConcurrentOperations(Duration request_delay, Duration flush_latency) {
    auto calls = PrepareCreates(/*client_count=*/2, /*call_count=*/1000, 0);
    faults_ = {.request_delay = request_delay, .flush_latency = flush_latency};
    simulator_.RunFor(10s);
    for (auto& call : calls) call.Start();
    simulator_.RunFor(20ms);
    calls.clear();
    clients_.clear();
    simulator_.RunFor(1min);
    return CountKeys(kEntries) - 1;
  }

  std::vector<std::unique_ptr<ClientProcess>> clients_;
};

TEST_F(LateCallTest, ALongQueueBehindASlowEtcdCausesFewCopies) {
  auto calls = PrepareCreates(/*client_count=*/1, /*call_count=*/400, std::nullopt);
  const std::size_t call_count = calls.size();
  faults_.request_delay = 2s;
  simulator_.RunFor(10s);
  const TimePoint start_time = simulator_.Now();
  for (const Result<CreateReply>& reply : RunTask(WhenAll(std::move(calls))))
    ASSERT_TRUE(reply.ok()) << reply.status().message();
  EXPECT_GT((simulator_.Now() - start_time) / 1s, 20);
  simulator_.RunFor(1min);
  EXPECT_LT(CountExecutedCalls("create"), call_count * 11 / 10);
}

TEST_F(LateCallTest, FewOperationsRunAtOnceWhileEtcdEndangersTheLeases) {
  auto calls = PrepareCreates(/*client_count=*/1, /*call_count=*/1000, 0);
  faults_.request_delay = 4s;
  simulator_.RunFor(10s);
  for (auto& call : calls) call.Start();
  simulator_.RunFor(100ms);
  calls.clear();
  clients_.clear();
  simulator_.RunFor(1min);
  EXPECT_EQ(CountKeys(kEntries), 32 + 1);
}

TEST_F(LateCallTest, ALateEtcdWithAFastDiskGetsAllOperations) {
  EXPECT_EQ(CountConcurrentOperations(/*request_delay=*/900ms, /*flush_latency=*/2ms), 1024);
}

TEST_F(LateCallTest, AnEtcdWithASlowDiskGetsFewOperations) {
  EXPECT_LT(CountConcurrentOperations(/*request_delay=*/900ms, /*flush_latency=*/80ms), 128);
}

TEST_F(LateCallTest, AFastDiskDoesNotKeepTheLimitWhileTheLeasesAreInDanger) {
  EXPECT_LT(CountConcurrentOperations(/*request_delay=*/4s, /*flush_latency=*/2ms), 256);
}

TEST_F(LateCallTest, TheCreatesOfACheckpointEndInTimeOnASlowEtcd) {
  auto calls = PrepareCreates(/*client_count=*/4, /*call_count=*/1000, 0);
  faults_.request_delay = 1200ms;
  simulator_.RunFor(10s);
  for (const Result<CreateReply>& reply : RunTask(WhenAll(std::move(calls))))
    ASSERT_TRUE(reply.ok()) << reply.status().message();
}

TEST_F(LateCallTest, QueuedCallsOfAClosedConnectionAreDropped) {
  auto calls = PrepareCreates(/*client_count=*/4, /*call_count=*/1000, 0);
  faults_.request_delay = 1s;
  for (auto& call : calls) call.Start();
  simulator_.RunFor(100ms);
  calls.clear();
  clients_.clear();
  simulator_.RunFor(1min);
  // Those that had started, and "/first".
  EXPECT_EQ(CountKeys(kEntries), 1024 + 1);
}

TEST_F(LateCallTest, AHeartbeatIsAdmittedWhileCallsOfUsersAreRefused) {
  const HeartbeatRequest heartbeat = heartbeats_.extract(0).mapped();
  auto calls = PrepareCreates(/*client_count=*/1, /*call_count=*/1500, 0);
  faults_.request_delay = 1s;
  for (auto& call : calls) call.Start();
  simulator_.RunFor(10ms);
  MetaClient& meta = clients_[0]->meta;
  // A refusal would arrive within this time, and appear in the message.
  const Status status = RunTask(meta.Call(heartbeat, simulator_.Now() + 4ms)).status();
  EXPECT_THAT(status.message(), testing::HasSubstr("no reply"));
  EXPECT_TRUE(RunTask(meta.Call(heartbeat, GetDeadline())).ok());
}

class EventBurstTest : public testing::Test {
 protected:
  // Returns the revision of the event.
  Revision AddTruncate(FileId file, ServerId server_count) {
    EventRecord event{.file = file, .truncate = Truncate()};
    for (ServerId server = 0; server < server_count; ++server) {
      event.servers.push_back(server);
      event.truncate->boundaries.push_back({});
    }
    const Transaction write{.puts = {{kNewEvents.GetKey(file, 0), EncodeValue(event)},
                                     {kLastEventKey, EncodeValue(Marker())}}};
    return database_.Apply(write)->revision;
  }

  simulator::Simulator simulator_{1};
  simulator::Process process_{simulator_, "meta"};
  MemoryDatabase database_;
  MemoryStore store_{process_.loop(), database_};
};

TEST_F(EventBurstTest, FullPagesOfTheTailNeedNoRead) {
  for (FileId file = 0; file < 2000; ++file) AddTruncate(file, 64);
  CountingStore store(store_);
  OperationRunner runner(process_.loop(), store);
  EventLog log(runner, store);
  FileEventPage page = *simulator_.RunTask(log.Read(0, 0));
  store.returned_count = 0;
  std::size_t page_count = 1;
  for (; page.has_more; ++page_count)
    page = *simulator_.RunTask(log.Read(0, page.through_revision));
  EXPECT_GT(page_count, 20);
  EXPECT_EQ(store.returned_count, 1);
}

TEST_F(EventBurstTest, AServiceSortsItsOwnBurstAtOnceAndWithoutARead) {
  constexpr FileId kFileCount = 5000;
  CountingStore store(store_);
  EventSorter sorter(process_.loop(), store, [] { return SIZE_MAX; });
  const auto count_keys = [&](const Table& table) {
    return database_.Apply({.reads = {table.GetRange()}})->ranges[0].total_count;
  };
  for (FileId file = 0; file < kFileCount; ++file) {
    const EventRecord event{file, std::vector<ServerId>(64)};
    const Transaction write{.puts = {{kNewEvents.GetKey(file, 0), EncodeValue(event)}}};
    ASSERT_TRUE(simulator_.RunTask(sorter.Execute(write)).ok());
    ASSERT_LT(count_keys(kNewEvents), 256);
  }
  simulator_.RunFor(1s);
  ASSERT_TRUE(simulator_.RunTask(sorter.SortEvents()).ok());
  EXPECT_EQ(count_keys(kEvents), kFileCount);
  EXPECT_EQ(store.returned_count, 0);
}

TEST_F(EventBurstTest, TruncatesOfWideFilesAreSortedInRequestsThatEtcdAccepts) {
  constexpr FileId kFileCount = 600;
  for (FileId file = 0; file < kFileCount; ++file) AddTruncate(file, 1000);
  EventSorter sorter(process_.loop(), store_, [] { return SIZE_MAX; });
  // The first call leaves the events to the service that has written them.
  for (int count = 0; count < 2; ++count) {
    const Status status = simulator_.RunTask(sorter.SortEvents());
    EXPECT_TRUE(status.ok()) << status.message();
  }
  EXPECT_EQ(database_.Apply({.reads = {kEvents.GetRange()}})->ranges[0].total_count, kFileCount);
}

}  // namespace
}  // namespace stripeflow::meta
