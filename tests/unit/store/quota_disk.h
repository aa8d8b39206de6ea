#pragma once

#include <algorithm>

#include "base/event_loop.h"
#include "simulator/sequential_disk.h"

namespace stripeflow::store_test {

struct DiskQuota {
  double mib_per_second = 100;
  double operations_per_second = 1e9;
  // What each flush adds, as on a virtual disk that is a file in another journaling file system.
  std::size_t flush_size = 0;
};

// The timing of a preallocated ext4 file on a device that Linux throttles. It stores nothing.
class QuotaDisk final : public simulator::SequentialDisk {
 public:
  QuotaDisk(EventLoop& loop, DiskQuota quota) : loop_(loop), quota_(quota) {}

  void set_quota(DiskQuota quota) { quota_ = quota; }
  std::uint64_t journal_commit_count() const { return journal_commit_count_; }

  bool HasUnwrittenExtents() const override { return true; }
  void Read(std::uint64_t, std::vector<MutableByteView> buffers, Callback,
            Completion on_done) override {
    Complete(ChargeQuota(1, buffers[0].size()), std::move(on_done));
  }
  void Allocate(std::uint64_t, std::uint64_t, Completion on_done) override {
    Complete(loop_.Now(), std::move(on_done));
  }

  // Only the first buffer can have scattered pages, which make smaller requests.
  void Write(std::uint64_t offset, std::vector<ByteView> buffers, Completion on_done) override {
    std::size_t size = 0;
    for (const ByteView buffer : buffers) size += buffer.size();
    const std::size_t scattered_count = buffers[0].size() / kMaxScatteredRequestSize;
    const std::size_t rest_size = size - scattered_count * kMaxScatteredRequestSize;
    needs_journal_ |= offset + size > written_end_;
    written_end_ = std::max(written_end_, offset + size);
    const TimePoint start =
        ChargeQuota(scattered_count + DivideRoundingUp(rest_size, kMaxRequestSize), size);
    Complete(start + Duration(size / 3), std::move(on_done));
  }

  // The journal's blocks count against the quota, but do not wait for it.
  void Flush(Completion on_done) override {
    byte_balance_ -= static_cast<double>(quota_.flush_size);
    if (!std::exchange(needs_journal_, false)) {
      return Complete(ChargeQuota(1, 0), std::move(on_done));
    }
    ++journal_commit_count_;
    operation_balance_ -= kJournalBlockCount;
    byte_balance_ -= kJournalBlockCount * kBlockSize;
    Complete(loop_.Now() + 200us, std::move(on_done));
  }

 private:
  static constexpr int kPeriodsPerSecond = 10;
  static constexpr Duration kPeriod = Duration(1s) / kPeriodsPerSecond;
  static constexpr std::size_t kMaxRequestSize = 1280 * kKiB;
  static constexpr std::size_t kMaxScatteredRequestSize = 512 * kKiB;
  static constexpr int kJournalBlockCount = 4;

  // Returns when the request may start. The unused quota of one period carries over.
  TimePoint ChargeQuota(std::size_t operation_count, std::size_t size) {
    const TimePoint now = loop_.Now();
    if (now >= period_end_ + kPeriod) {
      period_end_ = now;
      operation_balance_ = byte_balance_ = 0;
    }
    while (now >= period_end_) StartPeriod();
    operation_balance_ -= static_cast<double>(operation_count);
    byte_balance_ -= static_cast<double>(size);
    while (operation_balance_ < 0 || byte_balance_ < 0) StartPeriod();
    return std::max(now, period_end_ - kPeriod);
  }

  void StartPeriod() {
    const double operation_quota = quota_.operations_per_second / kPeriodsPerSecond;
    const double byte_quota = quota_.mib_per_second * kMiB / kPeriodsPerSecond;
    operation_balance_ = std::min(operation_balance_, operation_quota) + operation_quota;
    byte_balance_ = std::min(byte_balance_, byte_quota) + byte_quota;
    period_end_ += kPeriod;
  }

  void Complete(TimePoint start, Completion on_done) {
    const Duration latency = 150us + 1us * (loop_.GenerateRandom() % 300);
    loop_.StartTimer(start + latency, [on_done = std::move(on_done)] { on_done({}); });
  }

  EventLoop& loop_;
  DiskQuota quota_;
  TimePoint period_end_ = loop_.Now() - kPeriod;
  double operation_balance_ = 0;
  double byte_balance_ = 0;
  std::uint64_t written_end_ = 0;
  bool needs_journal_ = false;
  std::uint64_t journal_commit_count_ = 0;
};

}  // namespace stripeflow::store_test
