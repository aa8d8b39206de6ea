#pragma once

#include <gtest/gtest.h>

#include <memory>

#include "simulator/drive.h"
#include "simulator/simulator.h"
#include "store/io/log_device.h"
#include "unit/store/test_records.h"

// Evaluates a Status or Result, and shows its message on failure.
#define EXPECT_OK(...) EXPECT_EQ(::stripeflow::GetStatus(__VA_ARGS__).message(), "")
#define ASSERT_OK(...) ASSERT_EQ(::stripeflow::GetStatus(__VA_ARGS__).message(), "")
#define EXPECT_ERROR(expected_code, ...) \
  EXPECT_EQ(::stripeflow::GetStatus(__VA_ARGS__).code(), expected_code)

namespace stripeflow::store_test {

inline constexpr std::size_t kChunkSize = 8 * kKiB;
inline constexpr std::uint32_t kSegmentSize = 128 * kKiB;

// A small store on a simulated drive, with blocking calls.
class SimulatedStore {
 public:
  explicit SimulatedStore(std::uint64_t seed = 1) : simulator(seed), drive(simulator) {}

  template <typename T>
  T RunTask(Task<T> task) {
    return simulator.RunTask(std::move(task));
  }
  EventLoop& loop() { return process_->loop(); }

  // Ends the current process, if any, and recovers the store in a new one.
  Status Open() {
    Kill();
    process_ = std::make_unique<simulator::Process>(simulator, "server");
    SF_ASSIGN_OR_RETURN(store, RunTask(OpenStore(loop(), drive.OpenDevices(loop()), options)));
    return {};
  }
  Status Restart() {
    SF_RETURN_IF_ERROR(Open());
    return RunTask(store->Start(kIdentity, ++incarnation));
  }
  void Kill() {
    store.reset();
    process_.reset();
  }
  void LosePower() {
    Kill();
    drive.LosePower();
  }
  // Also drops the index updates since the last checkpoint, so that recovery must replay them all.
  void LosePowerAndIndexUpdates(const simulator::IndexContents& checkpoint) {
    LosePower();
    drive.contents().index = checkpoint;
  }

  Result<Commit> Append(Record record) {
    return RunTask(AppendRecord(loop(), *store, std::move(record)));
  }
  template <typename T>
  Status AppendAll(const std::vector<T>& records) {
    return RunTask(AppendRecords(loop(), *store, {records.begin(), records.end()}));
  }
  Status Verify(const PutFragment& expected) { return RunTask(VerifyFragment(*store, expected)); }
  Status VerifyAll(const std::vector<PutFragment>& fragments) {
    return RunTask(VerifyFragments(*store, fragments));
  }
  DataAddress GetAddress(const PutFragment& put) {
    return RunTask(store->GetFragment(put.file, put.entry.fragment.GetKey()))->value().address;
  }
  std::uint64_t GetDiskOffset(const PutFragment& put) {
    const DataAddress address = GetAddress(put);
    const LogGeometry geometry{.segment_size = options.segment_size};
    return geometry.GetDiskOffset(address.segment, address.offset);
  }
  void FlipBit(std::uint32_t segment, std::uint32_t offset) {
    const LogGeometry geometry{.segment_size = options.segment_size};
    drive.contents().log.FlipBit(geometry.GetDiskOffset(segment, offset), 0);
  }

  simulator::Simulator simulator;
  simulator::Drive drive;
  StoreOptions options = {.capacity = 32 * kSegmentSize,
                          .chunk_size = kChunkSize,
                          .segment_size = kSegmentSize,
                          .read_cache_size = 64 * kChunkSize,
                          .disk_limits = {.operation_rate = 1'000'000}};
  Incarnation incarnation = 0;

 private:
  std::unique_ptr<simulator::Process> process_;

 public:
  std::unique_ptr<Store> store;
};

class StoreTest : public testing::Test, public SimulatedStore {
 protected:
  void SetUp() override { ASSERT_OK(Restart()); }
};

// Consecutive full chunks of `file`, with versions that differ between files.
inline std::vector<PutFragment> MakeChunks(FileId file, std::size_t count) {
  std::vector<PutFragment> chunks;
  for (std::size_t index = 0; index < count; ++index) {
    chunks.push_back(MakeFragment(file, (file << 20) + index, {{index * kChunkSize, kChunkSize}}));
  }
  return chunks;
}

}  // namespace stripeflow::store_test
