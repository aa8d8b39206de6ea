#include "mount_protocol/job_usage.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace stripeflow {

void TransferUsage::AddCall(std::uint64_t size) {
  if (size == 0) return;
  byte_count += size;
  ++call_counts[std::min<std::size_t>(std::bit_width(size - 1), kSizeClassCount - 1)];
}

TransferUsage& TransferUsage::operator+=(const TransferUsage& other) {
  byte_count += other.byte_count;
  for (std::size_t index = 0; index < kSizeClassCount; ++index)
    call_counts[index] += other.call_counts[index];
  return *this;
}

std::uint64_t TransferUsage::CountCalls() const {
  return std::accumulate(call_counts.begin(), call_counts.end(), std::uint64_t{0});
}

std::uint64_t TransferUsage::GetMedianSize() const {
  const std::uint64_t total_count = CountCalls();
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < kSizeClassCount; ++index) {
    count += call_counts[index];
    if (2 * count > total_count) return std::uint64_t{1} << index;
  }
  return 0;
}

WaitTime& WaitTime::operator+=(const WaitTime& other) {
  total += other.total;
  critical += other.critical;
  return *this;
}

JobUsage& JobUsage::operator+=(const JobUsage& other) {
  writes += other.writes;
  reads += other.reads;
  for (std::size_t index = 0; index < waits.size(); ++index) waits[index] += other.waits[index];
  return *this;
}

}  // namespace stripeflow
