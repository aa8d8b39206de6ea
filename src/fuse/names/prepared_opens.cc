#include "fuse/names/prepared_opens.h"

#include <sys/stat.h>

#include <csignal>

namespace stripeflow::mount {
namespace {

constexpr Duration kActivityLifetime = 1s;
// Of one thread in one directory, for each kActivityLifetime.
constexpr int kMaxMissCount = 4;
// It frees the opens that have ended without a create request.
constexpr Duration kOpenLifetime = 60s;
constexpr Duration kLookedUpOpenLifetime = 1s;

// Whether the kernel may end the call for what `open` has found, without a further request.
bool MayEndCall(const PreparedOpen& open, int refused_flags) {
  const PrepareCreateReply& reply = open.reply;
  return reply.file &&
         (reply.file->type != FileType::kRegular || (open.arguments.flags & refused_flags) != 0 ||
          (reply.directory.mode & S_ISVTX) != 0);
}

}  // namespace

bool PreparedOpen::IsUsable() const {
  if (is_outdated) return false;
  if (arguments.is_mkdir) return !reply.file;
  if (!arguments.is_removal) return !MayEndCall(*this, O_EXCL | O_PATH | O_DIRECTORY);
  if (!reply.file || MayEndCall(*this, 0)) return false;
  return !target || (!target->is_outdated && !MayEndCall(*target, O_EXCL) &&
                     (!target->reply.file || target->reply.file->id != reply.file->id));
}

void PreparedOpens::Activity::Record(pid_t thread_id, TimePoint now) {
  if (std::exchange(last_thread_id_, thread_id) != thread_id) other_expiry_ = last_expiry_;
  last_expiry_ = now + kActivityLifetime;
}

bool PreparedOpens::Activity::HasOtherThread(pid_t thread_id, TimePoint now) const {
  return now < (thread_id == last_thread_id_ ? other_expiry_ : last_expiry_);
}

bool PreparedOpens::RecordVisit(pid_t thread_id, FileId directory, TimePoint now) {
  RemoveExpired(now);
  Directory& entry = directories_[directory];
  entry.visits.Record(thread_id, now);
  if (entry.creates.HasOtherThread(thread_id, now)) return true;
  const auto misses = miss_counts_.find({thread_id, directory});
  return entry.visits.HasOtherThread(thread_id, now) &&
         (misses == miss_counts_.end() || misses->second < kMaxMissCount);
}

void PreparedOpens::RecordCreate(pid_t thread_id, FileId directory, TimePoint now) {
  RemoveExpired(now);
  directories_[directory].creates.Record(thread_id, now);
}

bool PreparedOpens::HasOtherCreator(pid_t thread_id, FileId directory, TimePoint now) const {
  const auto entry = directories_.find(directory);
  return entry != directories_.end() && entry->second.creates.HasOtherThread(thread_id, now);
}

bool PreparedOpens::HasOtherThread(pid_t thread_id, FileId directory, TimePoint now) const {
  const auto entry = directories_.find(directory);
  return entry != directories_.end() && (entry->second.visits.HasOtherThread(thread_id, now) ||
                                         entry->second.creates.HasOtherThread(thread_id, now));
}

void PreparedOpens::Add(pid_t thread_id, OpenPtr open) {
  Take(thread_id);
  for (OpenPtr name = open; name; name = name->target)
    opens_by_name_[{name->path.base, name->path.path}].insert(name);
  opens_[thread_id] = std::move(open);
}

PreparedOpens::OpenPtr PreparedOpens::Find(pid_t thread_id) const {
  const auto entry = opens_.find(thread_id);
  return entry != opens_.end() ? entry->second : nullptr;
}

PreparedOpens::OpenPtr PreparedOpens::Take(pid_t thread_id) {
  const auto entry = opens_.extract(thread_id);
  if (entry.empty()) return nullptr;
  for (OpenPtr name = entry.mapped(); name; name = name->target) {
    const auto named = opens_by_name_.find({name->path.base, name->path.path});
    named->second.erase(name);
    if (named->second.empty()) opens_by_name_.erase(named);
  }
  return entry.mapped();
}

std::vector<PreparedOpens::OpenPtr> PreparedOpens::ListByName(const PathReference& path) const {
  const auto named = opens_by_name_.find({path.base, path.path});
  if (named == opens_by_name_.end()) return {};
  return {named->second.begin(), named->second.end()};
}

void PreparedOpens::MarkOutdated(const PathReference& path) {
  for (const OpenPtr& open : ListByName(path)) open->is_outdated = true;
}

void PreparedOpens::ShareResult(const PreparedOpen& open) {
  for (const OpenPtr& other : ListByName(open.path)) {
    if (other->is_fetching || other->is_looked_up || other->start_time >= open.start_time) continue;
    // The two results of a rename must stay as IsUsable has seen them.
    if (!other->arguments.is_open()) continue;
    other->reply = open.reply;
    other->start_time = open.start_time;
    other->is_outdated = false;
  }
}

std::vector<PreparedOpens::OpenPtr> PreparedOpens::ListByRevision(Revision view_revision) const {
  std::vector<OpenPtr> opens;
  for (const auto& [thread_id, open] : opens_) {
    const std::optional<FileReservation>& reservation = open->reply.reservation;
    if (!open->is_fetching && !open->is_looked_up && reservation &&
        reservation->view_revision == view_revision) {
      opens.push_back(open);
    }
  }
  return opens;
}

void PreparedOpens::EndCommit(const PathReference& path) {
  pending_names_.erase(pending_names_.find({path.base, path.path}));
  changed_.NotifyAll();
}

std::vector<PathReference> PreparedOpens::ListPendingCommits(FileId directory) const {
  std::vector<PathReference> paths;
  for (auto name = pending_names_.lower_bound({directory, ""});
       name != pending_names_.end() && name->first == directory; ++name) {
    paths.push_back({directory, name->second});
  }
  return paths;
}

void PreparedOpens::RemoveExpired(TimePoint now) {
  if (now < next_removal_time_) return;
  next_removal_time_ = now + kActivityLifetime;
  miss_counts_.clear();
  std::erase_if(directories_, [now](const auto& entry) {
    return !entry.second.visits.HasOtherThread(0, now) &&
           !entry.second.creates.HasOtherThread(0, now);
  });
  std::vector<pid_t> thread_ids;
  for (const auto& [thread_id, open] : opens_) {
    const Duration lifetime = open->is_looked_up ? kLookedUpOpenLifetime : kOpenLifetime;
    const bool has_exited = ::kill(thread_id, 0) != 0 && errno == ESRCH;
    if (has_exited || now >= open->check_time + lifetime) thread_ids.push_back(thread_id);
  }
  for (const pid_t thread_id : thread_ids) Take(thread_id);
}

}  // namespace stripeflow::mount
