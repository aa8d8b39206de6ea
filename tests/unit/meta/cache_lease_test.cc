#include "meta/key_value/leased_store.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

class CacheLeaseTest : public MetaFixture {
 protected:
  void SetUp() override {
    StartServers(3);
    ASSERT_TRUE(Create("/file").ok());
    reader_ = StartClient("reader", 0);
    client_ = StartClient("writer", 1);
  }

  int LookUpAtHolder(const std::string& path) {
    return RunTask(reader_->meta.Call(LookupRequest{{.path = path}}, GetDeadline()))
        .status()
        .code();
  }
  bool HasLeaseKey() {
    return !database_.Apply({.reads = {{kCacheLeaseKey}}})->ranges[0].entries.empty();
  }
  // Service 0 then has both names in its cache.
  void FillCache() {
    simulator_.RunFor(11s);
    for (int count = 0; count < 50; ++count) {
      ASSERT_EQ(LookUpAtHolder("/file"), 0);
      ASSERT_EQ(LookUpAtHolder("/absent"), ENOENT);
    }
    ASSERT_TRUE(HasLeaseKey());
  }

  std::unique_ptr<ClientProcess> reader_;
};

TEST_F(CacheLeaseTest, TheHolderAnswersWithoutEtcdForOneTerm) {
  FillCache();
  ASSERT_EQ(LookUpAtHolder("/not-cached"), ENOENT);
  faults_.is_unavailable = true;
  const LookupRequest lookup{{.path = "/file"}};
  EXPECT_TRUE(RunTask(reader_->meta.Call(lookup, simulator_.Now() + 1s)).ok());
  simulator_.RunFor(LeasedStore::kTerm);
  EXPECT_EQ(RunTask(reader_->meta.Call(lookup, simulator_.Now() + 1s)).status().code(), ETIMEDOUT);
}

TEST_F(CacheLeaseTest, TheHolderShowsEachChangeOfAnotherServiceAtOnce) {
  for (int round = 0; round < 10; ++round) {
    FillCache();
    ASSERT_EQ(Rename("/file", "/absent"), 0);
    EXPECT_EQ(LookUpAtHolder("/file"), ENOENT);
    EXPECT_EQ(LookUpAtHolder("/absent"), 0);
    ASSERT_EQ(Rename("/absent", "/file"), 0);
  }
}

TEST_F(CacheLeaseTest, ServicesShareTheLeaseWhileNobodyWritesAndShowEachChangeAtOnce) {
  const std::unique_ptr<ClientProcess> other_reader = StartClient("other-reader", 2);
  const auto look_up = [&](ClientProcess& client, const std::string& path) {
    const LookupRequest lookup{{.path = path}};
    return RunTask(client.meta.Call(lookup, simulator_.Now() + 1s)).status().code();
  };
  const std::vector<ClientProcess*> readers = {reader_.get(), other_reader.get()};
  // The first writer is one of the holders.
  for (const std::size_t writer_index : {0, 1}) {
    client_ = StartClient(fmt::format("writer-{}", writer_index), writer_index);
    FillCache();
    for (const TimePoint end_time = simulator_.Now() + 1s; simulator_.Now() < end_time;) {
      for (ClientProcess* reader : readers) ASSERT_EQ(look_up(*reader, "/file"), 0);
    }
    for (ClientProcess* reader : readers) {
      ASSERT_EQ(look_up(*reader, fmt::format("/not-cached-{}", writer_index)), ENOENT);
      faults_.is_unavailable = true;
      EXPECT_EQ(look_up(*reader, "/file"), 0);
      faults_.is_unavailable = false;
    }
    ASSERT_EQ(Rename("/file", "/absent"), 0);
    for (ClientProcess* reader : readers) EXPECT_EQ(look_up(*reader, "/file"), ENOENT);
    ASSERT_EQ(Rename("/absent", "/file"), 0);
  }
}

TEST_F(CacheLeaseTest, NoServiceTakesTheLeaseWhileSeveralChangeNames) {
  std::vector<std::unique_ptr<ClientProcess>> clients;
  const auto create_files = [this](MetaClient& meta, int index) -> Task<> {
    for (int count = 0;; ++count) {
      const CreateRequest request{.path = {.path = fmt::format("/{}-{}", index, count)}};
      EXPECT_TRUE((co_await meta.Call(request, GetDeadline())).ok());
    }
  };
  simulator_.RunFor(11s);
  ASSERT_FALSE(HasLeaseKey());
  TaskScope creators;
  for (int index = 0; index < 12; ++index) {
    clients.push_back(StartClient(fmt::format("creator{}", index), index % kServiceCount));
    creators.Spawn(create_files(clients.back()->meta, index));
  }
  for (int step = 0; step < 2000; ++step) {
    simulator_.RunFor(1ms);
    ASSERT_FALSE(HasLeaseKey()) << "step=" << step;
  }
}

TEST_F(CacheLeaseTest, APausedHolderDelaysAChangeOnlyForItsTerm) {
  FillCache();
  services_[0].process->Pause();
  const TimePoint start_time = simulator_.Now();
  ASSERT_EQ(Remove("/file"), 0);
  EXPECT_LT(simulator_.Now() - start_time, 5 * LeasedStore::kTerm);
  services_[0].process->Resume();
  EXPECT_EQ(LookUpAtHolder("/file"), ENOENT);
}

TEST_F(CacheLeaseTest, TheHolderShowsItsOwnChangesDespiteLateAndRepeatedWrites) {
  client_ = StartClient("local-writer", 0);
  FillCache();
  faults_ = {.duplicate_probability = 0.02, .late_probability = 0.02};
  for (int round = 0; round < 300; ++round) {
    ASSERT_EQ(Rename("/file", "/absent"), 0);
    ASSERT_EQ(LookUpAtHolder("/file"), ENOENT);
    ASSERT_EQ(Rename("/absent", "/file"), 0);
    ASSERT_EQ(LookUpAtHolder("/file"), 0);
  }
}

}  // namespace
}  // namespace stripeflow::meta
