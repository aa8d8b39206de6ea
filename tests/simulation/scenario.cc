#include "simulation/scenario.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "simulation/cluster/store_contents.h"
#include "store/log/log_format.h"

namespace stripeflow::simulation {
namespace {

// SPDLOG_LEVEL=debug logs every call and fault.
class LogEnvironment : public testing::Environment {
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
  }
};
const testing::Environment* const kLogEnvironment =
    testing::AddGlobalTestEnvironment(new LogEnvironment);

}  // namespace

Scenario::Scenario(const ClusterConfig& cluster_config, std::uint64_t seed)
    : Cluster(seed, cluster_config) {
  RunUntilHealthy();
}

Scenario::~Scenario() { EXPECT_EQ(history.violation().value_or(""), ""); }

ServerNode& Scenario::GetHome(const TrackedFile& file, std::uint64_t offset) {
  const Layout& layout = file.handle.layout;
  return *servers()[layout.servers[layout.GetStripeIndex(offset)]];
}

TrackedFile& Scenario::CreateFile(const std::string& name, std::uint32_t stripe_count) {
  const Result<TrackedFile*> file =
      Run(client().Create(name, kStripeSize, stripe_count, kLongTimeout));
  SF_EXPECT_OK(file);
  return **file;
}

void Scenario::Write(TrackedFile& file, Extent extent, std::size_t client_index) {
  SF_EXPECT_OK(Run(client(client_index).Write(file, {extent}, kLongTimeout)));
}

ByteVector Scenario::Read(TrackedFile& file, Extent extent, std::size_t client_index) {
  const Result<ByteVector> bytes = Run(client(client_index).Read(file, {extent}, kLongTimeout));
  SF_EXPECT_OK(bytes);
  return bytes.ok() ? *bytes : ByteVector();
}

std::uint64_t Scenario::GetSize(TrackedFile& file, std::size_t client_index) {
  const Result<std::uint64_t> size = Run(client(client_index).GetSize(file, kLongTimeout));
  SF_EXPECT_OK(size);
  return size.ok() ? *size : 0;
}

void Scenario::RepairDisk(ServerNode& server, simulator::DriveContents contents) {
  server.ReplaceDrive(std::move(contents));
  server.Start();
  EXPECT_TRUE(RunUntilHealthy());
}

void Scenario::FlipBit(ServerNode& server, const DataAddress& address) {
  server.drive().contents().log.FlipBit(
      kFirstSegmentOffset + address.segment * config.store.segment_size + address.offset, 0);
}

void Scenario::FlipBitOfEachRecord(ServerNode& server) {
  for (const FileRecords& records : ListAllRecords(*this)) {
    if (records.server != server.id()) continue;
    for (const StoredFragment& stored : records.fragments) FlipBit(server, stored.address);
    for (const StoredGroup& stored : records.groups) FlipBit(server, stored.address);
    EXPECT_FALSE(records.groups.empty());
  }
}

Status Scenario::Wait(const std::shared_ptr<std::optional<Status>>& status) {
  EXPECT_TRUE(simulator.RunUntil([&] { return status->has_value(); }));
  return status->value_or(MakeError(ECANCELED, "the call did not return"));
}

Duration Scenario::MeasureTime(const Callback& action) {
  const TimePoint start = simulator.Now();
  action();
  return simulator.Now() - start;
}

}  // namespace stripeflow::simulation
