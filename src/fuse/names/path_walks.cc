#include "fuse/names/path_walks.h"

#include <algorithm>
#include <csignal>
#include <span>

#include "fuse/names/namespace_hints.h"

namespace stripeflow::mount {
namespace {

// It frees the walks that the kernel has not finished.
constexpr Duration kWalkLifetime = 60s;
// How long a thread may take to process its reply.
constexpr Duration kReplyLifetime = 1s;

using Names = std::vector<std::string_view>;

// The first lookup of a later call with the same path must differ from all that a walk answers.
bool MayFetchName(std::string_view name, const Names& names) {
  return name != ".." && name.size() <= kMaxNameSize && std::ranges::count(names, name) == 1;
}

}  // namespace

std::shared_ptr<PathWalk> PathWalk::Plan(PathCall call, const PathReference& first) {
  auto walk =
      std::make_shared<PathWalk>(PathWalk{.call = std::move(call), .request = {first.base}});
  const Names names = SplitPath(walk->call.path);
  const auto begin = std::ranges::find(names, first.path);
  if (begin == names.end() || !MayFetchName(*begin, names)) return nullptr;
  walk->directory_count = names.end() - begin - 1;
  auto end = names.end();
  if (const Names target = SplitPath(walk->call.target_path); !target.empty()) {
    end = std::mismatch(names.begin(), names.end() - 1, target.begin(), target.end() - 1).first;
    if (end <= begin) return nullptr;
    if (end == names.end() - 1 && target.size() == names.size()) {
      ++end;
      walk->source_name = names.back();
      if (MayFetchName(target.back(), target) && target.back() != names.back())
        walk->request.sibling_name = target.back();
    }
  }
  for (const std::string_view name : std::span(begin, end)) {
    if (!MayFetchName(name, names) ||
        walk->request.names.size() == LookupPathRequest::kMaxNameCount) {
      walk->request.sibling_name.clear();
      walk->source_name.clear();
      break;
    }
    walk->request.names.emplace_back(name);
  }
  return walk;
}

void PathWalk::OmitLastNames() {
  request.sibling_name.clear();
  if (directory_count != 0 && request.names.size() > directory_count) request.names.pop_back();
}

std::optional<PathReference> PathWalk::GetNextPath() const {
  const bool is_sibling = answered_count == request.names.size() && !request.sibling_name.empty();
  const std::size_t index = is_sibling ? answered_count - 1 : answered_count;
  if (index == 0 && is_fetched) return PathReference{request.base, request.names.front()};
  if (index == 0 || index >= request.names.size() || index > reply.files.size() ||
      reply.files[index - 1].type != FileType::kDirectory) {
    return std::nullopt;
  }
  return PathReference{reply.files[index - 1].id,
                       is_sibling ? request.sibling_name : request.names[index]};
}

Result<FileInfo> PathWalk::GetNextResult() const {
  const std::size_t index = answered_count;
  if (index < reply.files.size()) return reply.files[index];
  if (index < request.names.size()) return MakeSystemError(request.names[index], ENOENT);
  if (reply.sibling) return *reply.sibling;
  return MakeSystemError(request.sibling_name, ENOENT);
}

void PathWalks::Add(pid_t thread_id, WalkPtr walk) {
  const std::scoped_lock lock(mutex_);
  if (walk->reply.base && (!root_walk_ || walk->start_time > root_walk_->start_time))
    root_walk_ = walk;
  if (walk->reply.base && walk->reply_time - walk->start_time > kDirectoryAttributeTimeout)
    slow_walk_expiry_ = std::max(slow_walk_expiry_, walk->reply_time + 2 * kReplyLifetime);
  walks_[thread_id] = std::move(walk);
}

bool PathWalks::TryCacheRoot(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (now < slow_walk_expiry_) return false;
  root_cache_expiry_ = std::max(root_cache_expiry_, now + kReplyLifetime);
  return true;
}

bool PathWalks::MayKernelCacheRoot(TimePoint earliest_time) const {
  const std::scoped_lock lock(mutex_);
  return earliest_time < root_cache_expiry_ || earliest_time >= slow_walk_expiry_;
}

void PathWalks::RemoveUnstartedWalk(pid_t thread_id) {
  const std::scoped_lock lock(mutex_);
  const auto entry = walks_.find(thread_id);
  if (entry != walks_.end() && entry->second->answered_count == 0) walks_.erase(entry);
}

PathWalks::WalkPtr PathWalks::FindRootWalk() const {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t last_change = last_changes_[GetBucketIndex({kRootDirectoryId})];
  return root_walk_ && root_walk_->change_count >= last_change ? root_walk_ : nullptr;
}

PathWalks::WalkPtr PathWalks::Take(pid_t thread_id) {
  const std::scoped_lock lock(mutex_);
  const auto entry = walks_.extract(thread_id);
  return entry.empty() ? nullptr : entry.mapped();
}

std::size_t PathWalks::GetBucketIndex(const PathReference& path) {
  return (path.base + std::hash<std::string>()(path.path)) % kBucketCount;
}

void PathWalks::RecordChange(const PathReference& path) {
  const std::scoped_lock lock(mutex_);
  last_changes_[GetBucketIndex(path)] = last_changes_[GetBucketIndex({path.base})] =
      ++change_count_;
}

std::uint64_t PathWalks::GetChangeCount() const {
  const std::scoped_lock lock(mutex_);
  return change_count_;
}

bool PathWalks::MayHaveChanged(const PathReference& path, const PathWalk& walk) const {
  const std::scoped_lock lock(mutex_);
  return last_changes_[GetBucketIndex(path)] > walk.change_count;
}

bool PathWalks::MayContinue(const PathWalk& walk, const PathReference& path, TimePoint now) const {
  if (walk.answered_count == 0 && !walk.is_repeated && MayKernelCacheRoot(walk.start_time))
    return false;
  const std::optional<PathReference> next = walk.GetNextPath();
  return next && HaveEqualFields(*next, path) && !MayHaveChanged(path, walk) &&
         (now < walk.reply_time + kMaxAttributeAge || !walk.GetNextResult().ok());
}

void PathWalks::AddRepeatedRename(pid_t thread_id, RepeatedRename rename) {
  const std::scoped_lock lock(mutex_);
  repeated_renames_[thread_id] = std::move(rename);
}

std::optional<PathWalks::RepeatedRename> PathWalks::TakeRepeatedRename(pid_t thread_id) {
  const std::scoped_lock lock(mutex_);
  auto entry = repeated_renames_.extract(thread_id);
  return entry.empty() ? std::nullopt : std::optional(std::move(entry.mapped()));
}

void PathWalks::RemoveExpired(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  // A stopped thread may continue its call at any time.
  std::erase_if(repeated_renames_,
                [](const auto& entry) { return ::kill(entry.first, 0) != 0 && errno == ESRCH; });
  std::erase_if(walks_, [now](const auto& entry) {
    const Duration age = now - entry.second->reply_time;
    if (age < kMaxAttributeAge) return false;
    return age >= kWalkLifetime || (!entry.second->GetNextPath() && !entry.second->is_repeated);
  });
}

}  // namespace stripeflow::mount
