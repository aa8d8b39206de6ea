#include "simulation/scenario.h"

// When the homes learn that their fragments have parity. Times are virtual.
namespace stripeflow::simulation {
namespace {

constexpr int kWriteCount = 100;

// Two writers overlap, so that no write is the client's last. A write takes about 80 ms.
class ConfirmationTest : public testing::Test {
 protected:
  Task<Status> WriteSeries(TrackedFile& file, int count, Duration start_delay) {
    co_await SleepFor(scenario_.client().loop(), start_delay);
    for (int index = 0; index < count; ++index) {
      const std::vector<Extent> extents = {{index * std::uint64_t{16}, 16}};
      SF_CO_RETURN_IF_ERROR(co_await scenario_.client().Write(file, extents, kLongTimeout));
    }
    co_return Status();
  }
  // Returns how many segments the servers receive during `action`.
  std::int64_t CountSegments(const Callback& action) {
    const auto get_total_count = [this] {
      std::int64_t count = 0;
      for (const auto& server : scenario_.servers())
        count += scenario_.fabric().GetReceivedSegmentCount(server->host());
      return count;
    };
    const std::int64_t initial_count = get_total_count();
    action();
    return get_total_count() - initial_count;
  }

  Scenario scenario_{
      {.server_count = 8,
       .fabric = {.min_delay = 1ms, .max_delay = 13ms, .short_transfer_probability = 0},
       .store = {.capacity = 16 * kMiB, .segment_size = 128 * kKiB}}};
  TrackedFile& first_file_ = scenario_.CreateFile("/first");
  TrackedFile& second_file_ = scenario_.CreateFile("/second");
};

TEST_F(ConfirmationTest, SharesThePacketOfTheNextRequestToItsHome) {
  Duration duration{};
  const auto run_writers = [&] {
    duration = scenario_.MeasureTime([&] {
      const auto first = scenario_.Start(WriteSeries(first_file_, kWriteCount, 0ms));
      const auto second = scenario_.Start(WriteSeries(second_file_, kWriteCount, 30ms));
      SF_EXPECT_OK(scenario_.Wait(first));
      SF_EXPECT_OK(scenario_.Wait(second));
    });
  };
  const std::int64_t busy_count = CountSegments(run_writers);
  scenario_.RunFor(10s);
  const std::int64_t idle_count = CountSegments([&] { scenario_.RunFor(duration); });
  // Data and parity take two segments each, and the commit record three. A confirmation's own
  // segment would be the eighth.
  EXPECT_LT(busy_count - idle_count, 2 * kWriteCount * 8);
}

// The home would otherwise ask the holders, and wait for one that is paused.
TEST_F(ConfirmationTest, ArrivesWithoutAFurtherRequestToItsHome) {
  ServerNode& home = scenario_.GetHome(first_file_, 0);
  ServerNode& other_home = scenario_.GetHome(second_file_, 0);
  ASSERT_NE(&home, &other_home);
  scenario_.Write(first_file_, {16, 16}, 1);
  scenario_.Read(first_file_, {16, 16}, 1);  // Its next read needs no size query.
  other_home.SetPaused(true);
  const auto other_writer = scenario_.Start(WriteSeries(second_file_, 1, 0ms));
  scenario_.Write(first_file_, {0, 16});
  scenario_.RunFor(250ms);
  for (const auto& server : scenario_.servers()) server->SetPaused(server.get() != &home);
  const std::vector<Extent> extents = {{0, 16}};
  SF_EXPECT_OK(scenario_.Run(scenario_.client(1).Read(first_file_, extents, 500ms)));
  for (const auto& server : scenario_.servers()) server->SetPaused(false);
  SF_EXPECT_OK(scenario_.Wait(other_writer));
}

}  // namespace
}  // namespace stripeflow::simulation
