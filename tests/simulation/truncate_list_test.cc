#include "client/size/truncate_versions.h"
#include "client/write/write_versions.h"
#include "simulation/failover_fixture.h"
#include "store/log/commit_record.h"
#include "support/known_failure.h"

// The servers keep only the truncates that may hide data. The oracle checks every byte that is
// read.
namespace stripeflow::simulation {
namespace {

constexpr std::uint64_t kStep = 3 * kStripeSize + 100;

class TruncateListTest : public FailoverTest {
 protected:
  void SetUp() override {
    Start(kNeverRebuilds);
    Grow(1);
  }

  Status TruncateTo(std::uint64_t size) {
    return scenario_->Run(scenario_->client(1).Truncate(*file_, size, kLongTimeout));
  }
  void Grow(int truncate_count) {
    for (; truncate_count > 0; --truncate_count) SF_EXPECT_OK(TruncateTo(size_ += kStep));
  }
  std::size_t CountStoredTruncates() {
    return scenario_->Run(GetServer(0).store()->GetFileState(file_->id()))->truncates.size();
  }

  std::uint64_t size_ = kFileSize;
};

TEST_F(TruncateListTest, FileThatGrowsByTruncatesKeepsTwo) {
  Grow(300);
  EXPECT_EQ(CountStoredTruncates(), 2);
  ExpectFileIntact();
}

TEST_F(TruncateListTest, WritesBelowTheNextSizeAndRepeatedTruncatesAddNone) {
  for (std::uint64_t index = 1; index <= 30; ++index) {
    Grow(1);
    scenario_->Write(*file_, {size_ - kStep, kStep + 50});
    SF_EXPECT_OK(TruncateTo(size_ + 50));
    scenario_->Write(*file_, {kFileSize / index, 10});
    SF_EXPECT_OK(TruncateTo(size_ + 50));
  }
  EXPECT_EQ(CountStoredTruncates(), 2);
  ExpectFileIntact();
}

TEST_F(TruncateListTest, WritesBeforeAShrinkingTruncateNoLongerCount) {
  scenario_->Write(*file_, {100 * kFileSize, 10});
  size_ = 0;
  Grow(10);
  EXPECT_EQ(CountStoredTruncates(), 2);
  ExpectFileIntact();
}

TEST_F(TruncateListTest, TruncateThatCutsAWriteIsKeptWithAndWithoutAnActingOwner) {
  for (const bool has_acting_owner : {false, true}) {
    if (has_acting_owner) GetServer(1).CutPower();
    Grow(2);
    for (std::uint64_t index = 1; index <= config_.server_count; ++index) {
      const std::size_t count = CountStoredTruncates();
      const std::uint64_t row_start = RoundUp(size_ + kStep, config_.server_count * kStripeSize);
      scenario_->Write(*file_, {row_start + index * kStripeSize, 100});
      Grow(5);
      EXPECT_EQ(CountStoredTruncates(), count + 1);
    }
    ExpectFileIntact();
  }
}

TEST_F(TruncateListTest, TruncateThatCutsOneByteIsKept) {
  scenario_->Write(*file_, {size_, kStep + 1});
  Grow(3);
  ExpectFileIntact();
}

TEST_F(TruncateListTest, KeptTruncatesAddNoQueriesToALaterOne) {
  const auto count_steps = [&](int truncate_count) {
    const std::uint64_t start_count = scenario_->simulator.step_count();
    for (; truncate_count > 0; --truncate_count) {
      scenario_->Write(*file_, {size_, 200});
      SF_EXPECT_OK(TruncateTo(size_ += 100));
      scenario_->RunFor(100ms);
    }
    return scenario_->simulator.step_count() - start_count;
  };
  const std::uint64_t first_step_count = count_steps(20);
  count_steps(160);
  EXPECT_LT(count_steps(20), 2 * first_step_count);
  EXPECT_GE(CountStoredTruncates(), 200);
  ExpectFileIntact();
}

TEST_F(TruncateListTest, DataThatArrivesAfterTheTruncatesAndARestartStaysHidden) {
  ClientEngine& engine = scenario_->client().engine();
  const EngineFilePtr file = *engine.OpenFile(file_->handle);
  const ByteVector data(100, std::byte{1});
  for (const bool restarts : {false, true}) {
    const TimePoint deadline = scenario_->simulator.Now() + kLongTimeout;
    const Extent extent = {size_ + kStep, data.size()};
    const WriteVersions versions =
        *scenario_->Run(engine.FetchWriteVersions(file, extent, deadline));
    ServerNode& home = scenario_->GetHome(*file_, extent.offset);
    if (restarts) scenario_->RepairDisk(home, home.drive().contents());
    Grow(3);
    SF_EXPECT_OK(
        scenario_->Run(engine.WriteBack(file, {{extent.offset, data}}, &versions, deadline)));
    ExpectFileIntact();
  }
}

TEST_F(TruncateListTest, LimitRefusesOnlyATruncateThatWouldBeKeptBesideAllOthers) {
  const auto limit = static_cast<Revision>(client::GetMaxTruncateCount(config_.server_count));
  // Real truncates would take minutes. These precede the first one, and hide no version.
  UpdateFile record{file_->id()};
  for (Revision index = 1; index < limit; ++index) {
    record.update.truncates.push_back({index - limit, static_cast<std::uint64_t>(index)});
    if (index % 1000 != 0 && index != limit - 1) continue;
    SF_EXPECT_OK(
        scenario_->Run(CommitRecord(scenario_->control_loop(), *GetServer(0).store(), record)));
    record.update.truncates.clear();
  }
  Grow(2);
  scenario_->Write(*file_, {size_, 100});
  ClientEngine& engine = scenario_->client().engine();
  const Status status = GetStatus(scenario_->Run(engine.Truncate(
      *engine.OpenFile(file_->handle), size_ + 50, scenario_->simulator.Now() + kLongTimeout)));
  // A known issue: the disks have room.
  test::ExpectKnownFailure(status.code(), /*failure=*/ENOSPC, /*success=*/0);
  EXPECT_EQ(scenario_->GetSize(*file_), size_ + 100);
  SF_EXPECT_OK(TruncateTo(kFileSize));
  EXPECT_EQ(CountStoredTruncates(), limit);
  SF_EXPECT_OK(TruncateTo(0));
  EXPECT_EQ(CountStoredTruncates(), 1);
}

}  // namespace
}  // namespace stripeflow::simulation
