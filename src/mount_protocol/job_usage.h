#pragma once

#include <array>
#include <chrono>
#include <cstdint>

namespace stripeflow {

// The reads or the writes of a job, as a mount has served them.
struct TransferUsage {
  // Size class n has the sizes above 2^(n-1) and up to 2^n. The last has all larger ones.
  static constexpr std::size_t kSizeClassCount = 28;

  void AddCall(std::uint64_t size);
  TransferUsage& operator+=(const TransferUsage& other);
  std::uint64_t CountCalls() const;
  // Returns the upper bound of the size class that has the median call, or 0 without calls.
  std::uint64_t GetMedianSize() const;

  std::uint64_t byte_count = 0;
  std::array<std::uint64_t, kSizeClassCount> call_counts{};
};

// How long a job has waited for one kind of call.
struct WaitTime {
  WaitTime& operator+=(const WaitTime& other);

  std::chrono::nanoseconds total{};  // Over all threads.
  // The sum, over intervals of a second, of the longest time that one thread has waited.
  std::chrono::nanoseconds critical{};
};

enum class UsageKind : std::uint8_t { kWrite, kRead, kOther };

// It is sent as bytes, and all zeros is no usage.
struct JobUsage {
  JobUsage& operator+=(const JobUsage& other);
  WaitTime& GetWait(UsageKind kind) { return waits[static_cast<std::size_t>(kind)]; }
  const WaitTime& GetWait(UsageKind kind) const { return waits[static_cast<std::size_t>(kind)]; }

  TransferUsage writes;
  TransferUsage reads;
  std::array<WaitTime, 3> waits{};  // By UsageKind.
};

}  // namespace stripeflow
