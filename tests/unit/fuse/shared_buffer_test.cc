#include "fuse/data/shared_buffer.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

namespace stripeflow::mount {
namespace {

constexpr std::size_t kCapacityPerUser = 64 * kMiB;
constexpr uid_t kUser = 1000;

class SharedBufferTableTest : public ::testing::Test {
 protected:
  struct ManualClock : Clock {
    TimePoint Now() const override { return time; }
    std::int64_t GetUnixTimeNs() const override { return 0; }
    TimePoint time;
  };

  SharedBufferTableTest() {
    EXPECT_EQ(::ftruncate(memory_.get(), sizeof(SharedBufferHeader) + kMaxBufferCapacity), 0);
  }

  // Returns zeros if the table refuses.
  BufferRegistration Register(pid_t thread_id, std::size_t capacity, uid_t uid = kUser) {
    const auto result = table_.Register(uid, thread_id, memory_, {.capacity = capacity});
    EXPECT_LE(table_.GetUsedCapacity(uid), kCapacityPerUser);
    return result.ok() ? *result : BufferRegistration();
  }

  ManualClock clock_;
  const FileDescriptor memory_{::memfd_create("test", 0)};
  SharedBufferTable table_{clock_, kCapacityPerUser};
};

TEST_F(SharedBufferTableTest, ThreadsConvergeToEqualShares) {
  constexpr int kThreadCount = 32;
  std::map<pid_t, BufferRegistration> buffers;
  for (int round = 0; round < 8; ++round) {
    // Every thread that has a buffer is in a transfer while the others register.
    std::vector<SharedBufferTable::Lease> leases;
    for (pid_t thread_id = 1; thread_id <= kThreadCount; ++thread_id) {
      if (!table_.Acquire(kUser, buffers[thread_id].buffer_id).ok()) {
        buffers[thread_id] = Register(thread_id, kMaxBufferCapacity);
      }
      auto lease = table_.Acquire(kUser, buffers[thread_id].buffer_id);
      if (lease.ok()) leases.push_back(std::move(*lease));
    }
  }
  for (const auto& [thread_id, buffer] : buffers) {
    EXPECT_EQ(buffer.capacity, kCapacityPerUser / kThreadCount) << thread_id;
  }
}

TEST_F(SharedBufferTableTest, TheDataOfADroppedBufferIsFreedUnlessItsProcessUsesIt) {
  for (const std::uint8_t is_in_use : {0, 1}) {
    ASSERT_NE(Register(1, kMiB).buffer_id, 0);
    ASSERT_EQ(::pwrite(memory_.get(), &is_in_use, 1, offsetof(SharedBufferHeader, is_in_use)), 1);
    ASSERT_EQ(::pwrite(memory_.get(), "x", 1, kMiB), 1);
    clock_.time += 1min;
    table_.RemoveUnused();
    char byte = '?';
    ASSERT_EQ(::pread(memory_.get(), &byte, 1, kMiB), 1);
    EXPECT_EQ(byte, is_in_use != 0 ? 'x' : '\0');
  }
}

TEST_F(SharedBufferTableTest, OneThreadOrUserCannotExhaustTheOthers) {
  while (Register(1, kMiB).buffer_id != 0) continue;
  EXPECT_EQ(Register(2, 8 * kMiB).capacity, 8 * kMiB);
  for (pid_t thread_id = 3; thread_id < 1000; ++thread_id) Register(thread_id, kMiB);
  EXPECT_EQ(Register(1000, kMiB).buffer_id, 0);
  EXPECT_EQ(Register(1000, kMiB, kUser + 1).capacity, kMiB);
  clock_.time += 1s;
  EXPECT_NE(Register(1000, kMiB).buffer_id, 0);
}

TEST_F(SharedBufferTableTest, ABufferHasOneTransferAndExpiresOnlyWhenIdle) {
  const std::uint64_t buffer_id = Register(::gettid(), kMiB).buffer_id;
  EXPECT_FALSE(table_.Acquire(kUser + 1, buffer_id).ok());
  {
    const auto lease = table_.Acquire(kUser, buffer_id);
    ASSERT_TRUE(lease.ok());
    EXPECT_FALSE(table_.Acquire(kUser, buffer_id).ok());
    clock_.time += 60min;
    table_.RemoveUnused();
  }
  clock_.time += 5s;
  table_.RemoveUnused();
  EXPECT_EQ(table_.GetUsedCapacity(kUser), kMiB);
  clock_.time += 1min;
  table_.RemoveUnused();
  EXPECT_EQ(table_.GetUsedCapacity(kUser), 0);
}

}  // namespace
}  // namespace stripeflow::mount
