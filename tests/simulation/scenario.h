#pragma once

#include <gtest/gtest.h>

#include "simulation/cluster/cluster.h"

namespace stripeflow::simulation {

inline constexpr std::uint32_t kStripeSize = 4 * kKiB;
inline constexpr Duration kLongTimeout = 2min;

// A healthy cluster for one directed test. A violation in its history fails the test, so every
// Read and GetSize is also an assertion about the bytes and the size.
class Scenario : public Cluster {
 public:
  explicit Scenario(const ClusterConfig& cluster_config, std::uint64_t seed = 1);
  ~Scenario();

  CheckedClient& client(std::size_t index = 0) { return clients()[index]->client(); }
  simulator::Fabric& fabric() { return simulator.fabric(); }
  ServerNode& GetHome(const TrackedFile& file, std::uint64_t offset);

  // These expect success.
  TrackedFile& CreateFile(const std::string& name = "/file", std::uint32_t stripe_count = 0);
  void Write(TrackedFile& file, Extent extent, std::size_t client_index = 0);
  ByteVector Read(TrackedFile& file, Extent extent, std::size_t client_index = 0);
  std::uint64_t GetSize(TrackedFile& file, std::size_t client_index = 0);
  // Restarts `server` on `contents`, and runs until the cluster is healthy.
  void RepairDisk(ServerNode& server, simulator::DriveContents contents);
  void FlipBit(ServerNode& server, const DataAddress& address);
  // Damages all data and parity of `server`. Every server must be running.
  void FlipBitOfEachRecord(ServerNode& server);

  // Starts a call in the background. The result is set when it returns.
  template <typename T>
  std::shared_ptr<std::optional<Status>> Start(Task<T> call, std::size_t client_index = 0) {
    auto status = std::make_shared<std::optional<Status>>();
    clients()[client_index]->scope().Spawn(
        std::move(call), [status](const T& result) { *status = GetStatus(result); });
    return status;
  }
  Status Wait(const std::shared_ptr<std::optional<Status>>& status);
  // Returns the virtual time that `action` takes.
  Duration MeasureTime(const Callback& action);
};

// Runs each test with and without parity.
class RedundancyTest : public testing::TestWithParam<Redundancy> {
 protected:
  ClusterConfig config_ = {.redundancy = GetParam()};
};

#define SF_INSTANTIATE_REDUNDANCY_TEST(suite)                           \
  INSTANTIATE_TEST_SUITE_P(                                             \
      , suite, testing::Values(Redundancy::kNone, Redundancy::kParity), \
      [](const auto& test) { return test.param == Redundancy::kNone ? "None" : "Parity"; })

}  // namespace stripeflow::simulation

#define SF_EXPECT_OK(...)                               \
  do {                                                  \
    const Status sf_status = GetStatus((__VA_ARGS__));  \
    EXPECT_TRUE(sf_status.ok()) << sf_status.message(); \
  } while (false)
