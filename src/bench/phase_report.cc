#include "bench/phase_report.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>
#include <numeric>

namespace stripeflow {
namespace {

constexpr int kBitCount = LatencyHistogram::kPrecisionBitCount;

void AddAtomically(std::uint64_t& counter, std::uint64_t amount) {
  __atomic_fetch_add(&counter, amount, __ATOMIC_RELAXED);
}

std::size_t GetBucketIndex(std::uint64_t value) {
  const int shift = std::max(static_cast<int>(std::bit_width(value)) - kBitCount - 1, 0);
  return (static_cast<std::size_t>(shift) << kBitCount) + (value >> shift);
}

std::uint64_t GetBucketMaximum(std::size_t index) {
  const std::size_t shift = std::max<std::size_t>(index >> kBitCount, 1) - 1;
  return ((index - (shift << kBitCount) + 1) << shift) - 1;
}

}  // namespace

void LatencyHistogram::Record(Duration latency) {
  const std::uint64_t value = std::max<std::int64_t>(latency.count(), 0);
  AddAtomically(counts[GetBucketIndex(value)], 1);
  const std::atomic_ref maximum(max_ns);
  for (std::uint64_t seen = maximum; seen < value && !maximum.compare_exchange_weak(seen, value);) {
  }
}

void LatencyHistogram::Merge(const LatencyHistogram& other) {
  std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
  max_ns = std::max(max_ns, other.max_ns);
}

std::uint64_t LatencyHistogram::GetCount() const {
  return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
}

Duration LatencyHistogram::GetQuantile(double fraction) const {
  const auto required_count = static_cast<std::uint64_t>(std::ceil(fraction * GetCount()));
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    count += counts[index];
    if (count >= required_count) return Duration(std::min(GetBucketMaximum(index), max_ns));
  }
  return Duration(max_ns);
}

void PhaseTotals::Add(const PhaseTotals& other) {
  AddAtomically(byte_count, other.byte_count);
  AddAtomically(cpu_time_ns, other.cpu_time_ns);
  AddAtomically(parity_byte_count, other.parity_byte_count);
  AddAtomically(handoff_byte_count, other.handoff_byte_count);
  AddAtomically(reconstructed_byte_count, other.reconstructed_byte_count);
  AddAtomically(busy_count, other.busy_count);
  AddAtomically(retry_count, other.retry_count);
}

void PhaseReport::Merge(const PhaseReport& other, Duration start_delay, Duration sample_interval) {
  const std::uint64_t delay_ns = start_delay.count();
  totals.Add(other.totals);
  call_latencies.Merge(other.call_latencies);
  open_latencies.Merge(other.open_latencies);
  first_open_ns = std::min(first_open_ns, other.first_open_ns + delay_ns);
  for (const std::uint64_t finish_ns : other.rank_finish_ns) {
    rank_finish_ns.push_back(finish_ns + delay_ns);
  }
  const std::size_t shift = (start_delay + sample_interval / 2) / sample_interval;
  timeline.resize(std::max(timeline.size(), shift + other.timeline.size()));
  for (std::size_t index = 0; index < other.timeline.size(); ++index) {
    timeline[shift + index] += other.timeline[index];
  }
}

Duration PhaseReport::GetElapsedTime() const {
  return Duration(std::ranges::max(rank_finish_ns) - first_open_ns);
}

}  // namespace stripeflow
