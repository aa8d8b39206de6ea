#include "redundancy/unconfirmed_writes/unconfirmed_fragments.h"

#include "redundancy/store_access.h"

namespace stripeflow {
namespace {

// A fragment that arrives later than this after its version was issued may have to be sent again.
constexpr Duration kBoundInterval = 2s;
constexpr std::size_t kMaxAdmittedCount = 131072;
constexpr std::size_t kMaxConfirmedCount = 65536;

}  // namespace

UnconfirmedFragments::UnconfirmedFragments(RedundancyContext& context)
    : context_(context),
      has_parity_(context.settings.redundancy == Redundancy::kParity),
      initial_bound_(context.store.GetVariable(Variable::kConfirmedVersion)) {
  context.service.HandleFrames(
      ConfirmFragments::kType, [this](const SessionPtr& session, const Frame& frame) {
        const Result<ConfirmFragments> message = Decode<ConfirmFragments>(frame.body);
        if (!message.ok()) return session->Close(message.status());
        for (const FileFragmentKey& fragment : message->fragments) Confirm(fragment);
      });
  if (!has_parity_ || context.IsActing()) return;
  const Version floor = context.store.GetVariable(Variable::kVersionFloor);
  Version start = initial_bound_ == 0 ? floor : initial_bound_;
  // The scan also adds the delegates' copies of writes that failed before their location record.
  if (context.repair.IsScanningAfterReturn()) start = std::min(start, floor);
  if (context.options.incarnation > 1)
    unlisted_versions_ = {start, context.GetFirstVersion(), context.loop.Now()};
  tasks_.Spawn(LogBoundPeriodically());
}

Status UnconfirmedFragments::AdmitFragment(FileId file, const FragmentKey& key, ServerId delegate) {
  if (!has_parity_ || key.home != context_.server_id()) return {};
  if (admissions_.size() >= kMaxAdmittedCount) {
    Version start = unlisted_versions_ ? unlisted_versions_->start : key.version;
    for (const auto& [fragment, admission] : std::exchange(admissions_, {})) {
      start = std::min(start, fragment.key.version);
    }
    unlisted_versions_ = {start, context_.host.AllocateVersion(), context_.loop.Now()};
  }
  admissions_.insert_or_assign({file, key}, Admission{context_.loop.Now(), delegate});
  if (key.version < appended_bound_) LogBound(key.version);
  const Version bound =
      std::max(appended_bound_, context_.store.GetVariable(Variable::kConfirmedVersion));
  if (key.version >= bound) return {};
  return MakeError(kRetryError, "version={:#x} is below confirmed_version={:#x}", key.version,
                   bound);
}

void UnconfirmedFragments::Confirm(const FileFragmentKey& fragment) {
  admissions_.erase(fragment);
  const bool is_unlisted = unlisted_versions_ && fragment.key.version < unlisted_versions_->end;
  if (!is_unlisted && !context_.IsActing()) return;
  if (confirmed_fragments_.size() >= kMaxConfirmedCount) confirmed_fragments_.clear();
  confirmed_fragments_.insert(fragment);
}

bool UnconfirmedFragments::Contains(FileId file, const FragmentEntry& entry) const {
  const FileFragmentKey fragment{file, entry.fragment.GetKey()};
  if (fragment.key.tag != 0) return false;  // A pass trims only protected fragments.
  if (entry.state == FragmentState::kMissing && !MayHaveLoneRow(entry)) return false;
  if (admissions_.contains(fragment)) return true;
  bool is_unlisted = unlisted_versions_ && unlisted_versions_->Contains(fragment.key.version);
  // A delegate keeps the copy of a failed write past the version floor until it asks the home.
  is_unlisted |= unlisted_versions_ && entry.state == FragmentState::kRemote &&
                 fragment.key.version < unlisted_versions_->end;
  // ShardLister sets the hint only if it has listed a whole group.
  if (context_.IsActing()) is_unlisted |= entry.fragment.holder_hint == kNoServer;
  return is_unlisted && !confirmed_fragments_.contains(fragment);
}

bool UnconfirmedFragments::MayRevoke(FileId file, const FragmentEntry& entry) const {
  if (MayHaveLoneRow(entry)) return true;
  return Contains(file, entry) &&
         (entry.state == FragmentState::kRemote || entry.fragment.version >= initial_bound_ ||
          admissions_.contains({file, entry.fragment.GetKey()}));
}

void UnconfirmedFragments::NoteFreeing(FileId file, std::span<const FragmentKey> keys) {
  const auto is_unlisted = [this](Version version) {
    return unlisted_versions_ && unlisted_versions_->Contains(version);
  };
  const auto may_be_exposed = [&](const FragmentKey& key) {
    return MayBeExposed(key.version) &&
           (admissions_.contains({file, key}) || is_unlisted(key.version));
  };
  if (std::ranges::none_of(keys, may_be_exposed)) return;
  if (unlisted_versions_) NoteExposure(unlisted_versions_->end);
  for (auto entry = admissions_.lower_bound({file});
       entry != admissions_.end() && entry->first.file == file; ++entry) {
    NoteExposure(entry->first.key.version);
  }
}

bool UnconfirmedFragments::MayHaveLoneRow(const FragmentEntry& entry) const {
  return entry.state == FragmentState::kMissing && entry.fragment.tag == 0 &&
         context_.settings.parity_count > 1;
}

std::vector<FileFragmentKey> UnconfirmedFragments::ListAdmittedBefore(TimePoint time) const {
  std::vector<FileFragmentKey> fragments;
  for (const auto& [fragment, admission] : admissions_) {
    if (admission.time < time) fragments.push_back(fragment);
  }
  return fragments;
}

std::optional<std::set<ServerId>> UnconfirmedFragments::ListDelegates(FileId file) const {
  if (unlisted_versions_) return std::nullopt;
  std::set<ServerId> delegates;
  for (auto entry = admissions_.lower_bound({file});
       entry != admissions_.end() && entry->first.file == file; ++entry) {
    if (entry->second.delegate != kNoServer) delegates.insert(entry->second.delegate);
  }
  return delegates;
}

void UnconfirmedFragments::ConfirmAdmittedBefore(FileId file, TimePoint time) {
  auto entry = admissions_.lower_bound({file});
  while (entry != admissions_.end() && entry->first.file == file) {
    entry = entry->second.time < time ? admissions_.erase(entry) : std::next(entry);
  }
}

void UnconfirmedFragments::ConfirmUnlistedVersions(VersionRange versions) {
  if (unlisted_versions_ != versions) return;
  unlisted_versions_.reset();
  confirmed_fragments_.clear();
}

Task<> UnconfirmedFragments::LogBoundPeriodically() {
  co_await SleepFor(context_.loop, 0s);  // The host may still be under construction.
  while (true) {
    const Version limit = context_.host.GetLastVersion() + 1;
    co_await SleepFor(context_.loop, kBoundInterval);
    LogBound(limit);
  }
}

// With one append at a time, the durable bound is the committed or the appended one.
void UnconfirmedFragments::LogBound(Version limit) {
  if (!has_parity_ || context_.IsActing() || appends_.size() != 0) return;
  if (unlisted_versions_) limit = std::min(limit, unlisted_versions_->start);
  for (const auto& [fragment, admission] : admissions_) {
    limit = std::min(limit, fragment.key.version);
  }
  // 0 stands for a disk on which no bound was logged.
  limit = std::max<Version>(limit, 1);
  if (limit != appended_bound_) appends_.Spawn(AppendBound(limit));
}

Task<> UnconfirmedFragments::AppendBound(Version bound) {
  appended_bound_ = bound;
  const Record record = SetVariable{Variable::kConfirmedVersion, bound};
  // After ENOSPC, the next interval tries again.
  std::ignore = co_await AppendRecord(context_, record);
  appended_bound_ = context_.store.GetVariable(Variable::kConfirmedVersion);
}

}  // namespace stripeflow
