#include "redundancy/writer_fence.h"

namespace stripeflow {
namespace {

constexpr Duration kMaxDelay = 2s;
constexpr Duration kMaxAge = Duration::max() / 4;  // Prevents an overflow.
constexpr std::size_t kMaxPinnedVersionCount = 65536;
constexpr std::size_t kMaxFileCount = 16384;

}  // namespace

WriterFence::WriterFence(RedundancyContext& context)
    : context_(context), delay_(std::min(kMaxDelay, context.settings.GetVersionLifetime() / 16)) {
  if (context.options.incarnation > 1) min_start_time_ = context.loop.Now();
  if (context.settings.redundancy == Redundancy::kParity) tasks_.Spawn(ExpireVersions());
}

bool WriterFence::IsFenced(Version version) const {
  return version < context_.GetFirstVersion() && !IsPinned(version);
}

// A writer may have pinned a lower version at an earlier incarnation.
bool WriterFence::IsExpired(Version version) const {
  return version >= context_.GetFirstVersion() && version < expired_version_limit_ &&
         !IsPinned(version);
}

bool WriterFence::IsPinned(Version version) const {
  return pinned_versions_.contains(version) ||
         (pinned_range_ && pinned_range_->first <= version && version <= pinned_range_->second);
}

bool WriterFence::Pin(Version version) {
  if (!pinned_versions_.insert(version).second) return false;
  if (pinned_versions_.size() > kMaxPinnedVersionCount) {
    const auto [first, last] = pinned_range_.value_or(std::pair(version, version));
    pinned_range_ = {std::min(first, *pinned_versions_.begin()),
                     std::max(last, *pinned_versions_.rbegin())};
    pinned_versions_.clear();
  }
  return true;
}

void WriterFence::Raise(FileId file) {
  if (min_start_times_.size() >= kMaxFileCount) {
    min_start_times_.clear();
    min_start_time_ = context_.loop.Now();
  }
  min_start_times_[file] = context_.loop.Now() - delay_;
}

Status WriterFence::CheckGroup(FileId file, const ParityData& parity, TimePoint open_time) const {
  if (!parity.age_us) return {};
  const Duration age = std::min<std::uint64_t>(*parity.age_us, kMaxAge / 1us) * 1us;
  std::optional<TimePoint> min_time = min_start_time_;
  if (const auto found = min_start_times_.find(file); found != min_start_times_.end()) {
    min_time = std::max(min_time, std::optional(found->second));
  }
  // The writer's clock may be slower by an eighth.
  if (!min_time || open_time - age - age / 8 > *min_time) return {};
  return MakeError(kFencedError, "a member of a write with age_ms={} may have been freed",
                   age / 1ms);
}

Task<> WriterFence::ExpireVersions() {
  Version previous_version = 0;
  while (true) {
    co_await SleepFor(context_.loop, 0s);  // The host may still be under construction.
    const Version version = context_.host.AllocateVersion();
    co_await SleepFor(context_.loop, delay_);
    expired_version_limit_ = std::exchange(previous_version, version);
    const Version floor = context_.host.GetVersionFloor();
    pinned_versions_.erase(pinned_versions_.begin(), pinned_versions_.lower_bound(floor));
    if (pinned_range_ && pinned_range_->second < floor) pinned_range_.reset();
  }
}

}  // namespace stripeflow
