#include "client/call.h"
#include "protocol/query_messages.h"
#include "simulation/scenario.h"

// Every Read is checked against the history, so a stale byte fails the test. Times are virtual.
namespace stripeflow::simulation {
namespace {

constexpr std::uint64_t kFileSize = 64 * kStripeSize;
constexpr std::uint64_t kReadSize = 512;
constexpr std::size_t kReader = 0;
constexpr std::size_t kWriter = 1;

class ReadAheadTest : public RedundancyTest {
 protected:
  void SetUp() override {
    config_.client_count = 2;
    scenario_.emplace(config_);
    file_ = &scenario_->CreateFile();
    scenario_->Write(*file_, {0, kFileSize}, kWriter);
    scenario_->RunFor(1s);
  }

  // Returns how many of the next `count` reads waited for a server.
  int ReadNext(int count) {
    int wait_count = 0;
    for (; count > 0; --count) {
      const Extent extent{std::exchange(offset_, offset_ + kReadSize), kReadSize};
      const Duration time =
          scenario_->MeasureTime([&] { scenario_->Read(*file_, extent, kReader); });
      if (time != Duration::zero()) ++wait_count;
    }
    return wait_count;
  }
  // Reads until the next bytes are cached under a lease.
  void FillCache() {
    ReadNext(20);
    scenario_->RunFor(20ms);
    ASSERT_EQ(ReadNext(1), 0);
  }
  Duration OverwriteFile(std::size_t client_index) {
    return scenario_->MeasureTime([&] { scenario_->Write(*file_, {0, kFileSize}, client_index); });
  }

  std::optional<Scenario> scenario_;
  TrackedFile* file_ = nullptr;
  std::uint64_t offset_ = 0;
};
SF_INSTANTIATE_REDUNDANCY_TEST(ReadAheadTest);

TEST_P(ReadAheadTest, FewSequentialReadsWaitForAServer) {
  EXPECT_LT(ReadNext(kFileSize / kReadSize), 32);
  EXPECT_TRUE(scenario_->Read(*file_, {kFileSize, kReadSize}, kReader).empty());
}

TEST_P(ReadAheadTest, ASlowReaderRenewsItsLeasesAndFetchesEachByteOnce) {
  for (std::uint64_t index = 0; index < kFileSize / kStripeSize; ++index) {
    ReadNext(kStripeSize / kReadSize);
    scenario_->RunFor(kReadLeaseTerm);
  }
  EXPECT_LE(scenario_->client(kReader).statistics().read_byte_count, kFileSize + 2 * kStripeSize);
}

class PausedHomeReadAheadTest : public ReadAheadTest {
 protected:
  PausedHomeReadAheadTest() { config_.lease_duration = 10s; }  // The default of a real cluster.

  // Reads the file. One home is paused for `pause_duration` whenever a read waits for it.
  // Returns the number of bytes that the reader has fetched.
  std::uint64_t ReadWithPauses(Duration pause_duration) {
    ReadNext(16 * kStripeSize / kReadSize);
    ServerNode& home = scenario_->GetHome(*file_, 0);
    while (offset_ < kFileSize) {
      home.SetPaused(true);
      const Extent extent{std::exchange(offset_, offset_ + kStripeSize), kStripeSize};
      const auto status = scenario_->Start(
          scenario_->client(kReader).Read(*file_, {extent}, kLongTimeout), kReader);
      scenario_->RunFor(20ms);
      if (status->has_value()) continue;
      scenario_->RunFor(pause_duration);
      home.SetPaused(false);
      SF_EXPECT_OK(scenario_->Wait(status));
    }
    home.SetPaused(false);
    return scenario_->client(kReader).statistics().read_byte_count;
  }
};
SF_INSTANTIATE_REDUNDANCY_TEST(PausedHomeReadAheadTest);

// With failover, a home that is paused again and again may give up its shard.
class PausedHomeWithoutFailoverTest : public PausedHomeReadAheadTest {
 protected:
  PausedHomeWithoutFailoverTest() { config_.has_failover = false; }
};
SF_INSTANTIATE_REDUNDANCY_TEST(PausedHomeWithoutFailoverTest);

TEST_P(PausedHomeWithoutFailoverTest, AReaderThatWaitsForSecondsFetchesEachByteOnce) {
  EXPECT_LE(ReadWithPauses(6s), kFileSize + 2 * kStripeSize);
}

// A new incarnation cannot show that the file is unchanged, so the reader drops its cached blocks.
TEST_P(PausedHomeReadAheadTest, AReaderThatWaitsForAFailoverFetchesEachByteAtMostTwice) {
  EXPECT_LE(ReadWithPauses(2 * config_.lease_duration), 2 * kFileSize);
  const ServerId home = scenario_->GetHome(*file_, 0).id();
  EXPECT_EQ(scenario_->GetView().FindServer(home)->incarnation > 1,
            GetParam() == Redundancy::kParity);
}

TEST_P(ReadAheadTest, StridedReadsFetchNothingAheadAndDelayNoWrite) {
  for (std::uint64_t offset = 0; offset < kFileSize; offset += kStripeSize) {
    scenario_->Read(*file_, {offset, kReadSize}, kReader);
  }
  EXPECT_EQ(scenario_->client(kReader).statistics().read_byte_count,
            kFileSize / kStripeSize * kReadSize);
  EXPECT_LT(OverwriteFile(kWriter), kReadLeaseTerm / 2);
}

// The kernel splits each call into requests, and the mount announces the call's extent.
class LargeCallReadAheadTest : public ReadAheadTest {
 protected:
  static constexpr std::uint64_t kRequestSize = 5 * kStripeSize;
  static constexpr std::uint64_t kCallSize = 3 * kRequestSize;

  ClientEngine& engine() { return scenario_->client(kReader).engine(); }
  EngineFilePtr OpenFile() {
    EngineFilePtr file = *ClientEngine::OpenFile(file_->handle);
    SF_EXPECT_OK(scenario_->Run(engine().GetSize(file, GetDeadline())));
    return file;
  }
  TimePoint GetDeadline() { return scenario_->client(kReader).loop().Now() + kLongTimeout; }

  // Returns how many of the call's requests waited for a server.
  int ReadCall(const EngineFilePtr& file, std::uint64_t offset) {
    int wait_count = 0;
    for (Extent request{offset, kRequestSize}; request.offset < offset + kCallSize;
         request.offset = request.end()) {
      if (file->read_streams.BeginAnnouncement(request, kStripeSize,
                                               scenario_->client(kReader).loop().Now()))
        file->read_streams.AnnounceCall({offset, kCallSize});
      ByteVector data(kRequestSize);
      const Duration time = scenario_->MeasureTime([&] {
        SF_EXPECT_OK(scenario_->Run(engine().Read(file, {{request.offset, data}}, GetDeadline())));
      });
      if (time != Duration::zero()) ++wait_count;
      EXPECT_TRUE(data == scenario_->Read(*file_, request, kWriter));
      scenario_->RunFor(20ms);  // The fetches that the request has started arrive.
    }
    return wait_count;
  }
};
SF_INSTANTIATE_REDUNDANCY_TEST(LargeCallReadAheadTest);

TEST_P(LargeCallReadAheadTest, AStridedReaderWaitsOnceForEachCallAndFetchesNothingPastIt) {
  const EngineFilePtr file = OpenFile();
  EXPECT_EQ(ReadCall(file, 0), 1);
  EXPECT_EQ(ReadCall(file, 2 * kCallSize), 1);
  EXPECT_EQ(engine().statistics().read_byte_count, 2 * kCallSize);
}

TEST_P(LargeCallReadAheadTest, ASequentialReaderStopsWaitingAndStillSeesAWrite) {
  const EngineFilePtr file = OpenFile();
  ReadCall(file, 0);
  ReadCall(file, kCallSize);
  EXPECT_EQ(ReadCall(file, 2 * kCallSize), 0);
  OverwriteFile(kWriter);
  ReadCall(file, 3 * kCallSize);
}

TEST_P(LargeCallReadAheadTest, ManyReadersMakeTheirOwnCalls) {
  const std::array files = {OpenFile(), OpenFile(), OpenFile()};
  ReadCall(files[0], 0);
  ReadCall(files[1], kCallSize);
  EXPECT_EQ(ReadCall(files[2], 3 * kCallSize), 3);
}

TEST_P(ReadAheadTest, APausedReaderDelaysAWriteByOneTermAndThenSeesIt) {
  FillCache();
  scenario_->clients()[kReader]->SetPaused(true);
  EXPECT_LT(OverwriteFile(kWriter), 2 * kReadLeaseTerm);
  scenario_->clients()[kReader]->SetPaused(false);
  ReadNext(100);
}

TEST_P(ReadAheadTest, AReaderThatKeepsReadingDelaysOnlyTheFirstOfManyWrites) {
  FillCache();
  OverwriteFile(kWriter);
  for (int round = 0; round < 5; ++round) {
    scenario_->RunFor(kReadLeaseTerm);
    ReadNext(20);
    EXPECT_LT(OverwriteFile(kWriter), kReadLeaseTerm / 2);
  }
}

TEST_P(ReadAheadTest, AClientDoesNotWaitForItsOwnLease) {
  FillCache();
  EXPECT_LT(OverwriteFile(kReader), kReadLeaseTerm / 2);
  ReadNext(100);
}

TEST_P(ReadAheadTest, TheReaderSeesATruncateAndAnExtension) {
  FillCache();
  SF_EXPECT_OK(
      scenario_->Run(scenario_->client(kWriter).Truncate(*file_, offset_ + 1, kLongTimeout)));
  EXPECT_EQ(scenario_->Read(*file_, {offset_, kReadSize}, kReader).size(), 1);
  scenario_->Write(*file_, {kFileSize, 1}, kWriter);
  ReadNext(100);
}

TEST_P(ReadAheadTest, TheEndOfTheFileIsNeverCached) {
  ReadNext(kFileSize / kReadSize);
  for (int round = 0; round < 20; ++round) {
    scenario_->Write(*file_, {offset_, kReadSize}, kWriter);
    ReadNext(1);
    scenario_->RunFor(kReadLeaseTerm);
  }
}

TEST_P(ReadAheadTest, ARestartedHomeHonoursTheLeasesOfItsPredecessor) {
  FillCache();
  ServerNode& home = scenario_->GetHome(*file_, offset_);
  home.Kill();
  home.Start();
  scenario_->Write(*file_, {offset_, kReadSize}, kWriter);
  ReadNext(100);
}

TEST_P(ReadAheadTest, APausedServerDoesNotDelayTheReadsBeforeItsBytes) {
  scenario_->GetSize(*file_, kReader);
  const std::uint64_t paused_offset = (file_->handle.layout.stripe_count - 1) * kStripeSize;
  scenario_->GetHome(*file_, paused_offset).SetPaused(true);
  EXPECT_LT(scenario_->MeasureTime([&] { ReadNext(paused_offset / kReadSize); }), 100ms);
  scenario_->GetHome(*file_, paused_offset).SetPaused(false);
  ReadNext(100);
}

}  // namespace
}  // namespace stripeflow::simulation
