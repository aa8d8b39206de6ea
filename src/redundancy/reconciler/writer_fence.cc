#include "redundancy/reconciler/writer_fence.h"

#include "redundancy/store_access.h"

namespace stripeflow {
namespace {

constexpr Duration kMaxDelay = 2s;
constexpr Duration kMaxAge = Duration::max() / 4;  // Prevents an overflow.
constexpr std::size_t kMaxPinnedVersionCount = 65536;
constexpr std::size_t kMaxFileCount = 8192;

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

bool WriterFence::IsPinnedSince(Version version, std::uint64_t pin_count) const {
  const auto found = pinned_versions_.find(version);
  if (found != pinned_versions_.end()) return found->second > pin_count;
  return pinned_range_ && pinned_range_->first <= version && version <= pinned_range_->second &&
         range_pin_count_ > pin_count;
}

void WriterFence::Pin(Version version) {
  pinned_versions_.try_emplace(version, ++pin_count_);
  if (pinned_versions_.size() <= kMaxPinnedVersionCount) return;
  const auto [first, last] = pinned_range_.value_or(std::pair(version, version));
  pinned_range_ = {std::min(first, pinned_versions_.begin()->first),
                   std::max(last, pinned_versions_.rbegin()->first)};
  range_pin_count_ = pin_count_;
  pinned_versions_.clear();
}

WriterFence::FileFence& WriterFence::GetFileFence(FileId file) {
  if (file_fences_.size() >= kMaxFileCount) {
    file_fences_.clear();
    min_start_time_ = context_.loop.Now();
  }
  return file_fences_[file];
}

void WriterFence::Raise(FileId file) {
  GetFileFence(file).min_start_time = context_.loop.Now() - delay_;
}

void WriterFence::RaiseForTruncate(FileId file, const FileState& state) {
  FileFence& fence = GetFileFence(file);
  fence.truncate_time = context_.loop.Now();
  fence.truncates.Merge(state);
}

Status WriterFence::CheckGroup(FileId file, const ParityData& parity, TimePoint open_time) const {
  if (!parity.age_us) return {};
  const Duration age = std::min<std::uint64_t>(*parity.age_us, kMaxAge / 1us) * 1us;
  // The writer's clock may be slower by an eighth.
  const TimePoint start_time = open_time - age - age / 8;
  bool is_refused = start_time <= min_start_time_;
  if (const auto found = file_fences_.find(file); found != file_fences_.end()) {
    const FileFence& fence = found->second;
    const auto is_truncated = [&](const GroupMember& member) {
      return IsTruncated(fence.truncates, member.fragment.GetKey());
    };
    is_refused |= start_time <= fence.min_start_time ||
                  (start_time <= fence.truncate_time &&
                   std::ranges::any_of(parity.group.members, is_truncated));
  }
  if (!is_refused) return {};
  return MakeError(kFencedError, "a member of a write with age_ms={} may have been freed",
                   age / 1ms);
}

Task<> WriterFence::ExpireVersions() {
  Version previous_version = 0;
  while (true) {
    co_await SleepFor(context_.loop, 0s);  // The host may still be under construction.
    // A new version would raise the floor, and an idle server would keep writing that.
    const Version version = context_.host.GetLastVersion() + 1;
    co_await SleepFor(context_.loop, delay_);
    expired_version_limit_ = std::exchange(previous_version, version);
    const Version floor = context_.host.GetVersionFloor();
    pinned_versions_.erase(pinned_versions_.begin(), pinned_versions_.lower_bound(floor));
    if (pinned_range_ && pinned_range_->second < floor) pinned_range_.reset();
  }
}

}  // namespace stripeflow
