#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <unordered_map>

#include "base/async.h"
#include "fuse/connection/backing_connection.h"
#include "fuse/jobs/job_table.h"
#include "protocol/meta_create_messages.h"

namespace stripeflow::mount {

// Of an open with O_CREAT, a mkdir, or a *removal*: an unlink or a rename.
struct PathCallArguments {
  bool operator==(const PathCallArguments&) const = default;
  bool is_open() const { return !is_removal && !is_mkdir; }

  std::string path;
  std::string target_path;  // Of a rename.
  int flags = O_WRONLY;     // As in SystemCallInfo.
  bool is_removal = false;
  bool is_mkdir = false;
};

// What the requests of one such call need while the kernel holds the directory's lock.
struct PreparedOpen {
  // Whether `reply` may answer later requests. It may be outdated, so the call must be unable to
  // return without a commit or without VerifyOpenedName.
  bool IsUsable() const;

  PathReference path;
  PathCallArguments arguments;
  std::shared_ptr<PreparedOpen> target;  // The second name of a rename.
  std::optional<Caller> caller;          // Unset if the system call has not been inspected.
  JobSettings job;
  // Of the inspection, or of the lookup.
  TimePoint check_time;
  // `reply` is from a request that was sent at `start_time`.
  TimePoint start_time;
  PrepareCreateReply reply;
  BackingId backing_id;  // For the id in `reply.reservation`, or null.
  bool is_fetching = false;
  bool is_outdated = false;  // This mount may have changed the name since `start_time`.
  bool is_looked_up = false;
};

// The opens with O_CREAT and the removals that are in progress, and the names whose creates await
// their commits. See fuse/operations/create_operations.h. Only the namespace shard may access it.
class PreparedOpens {
 public:
  using OpenPtr = std::shared_ptr<PreparedOpen>;

  explicit PreparedOpens(EventLoop& loop) : changed_(loop) {}

  // Call it when `thread_id` passes `directory`. Returns whether to inspect its system call.
  bool RecordVisit(pid_t thread_id, FileId directory, TimePoint now);
  // Call it if that call creates no file there.
  void RecordMiss(pid_t thread_id, FileId directory) { ++miss_counts_[{thread_id, directory}]; }
  void RecordCreate(pid_t thread_id, FileId directory, TimePoint now);
  bool HasOtherCreator(pid_t thread_id, FileId directory, TimePoint now) const;
  // Whether another thread has recently passed `directory` or created a file there.
  bool HasOtherThread(pid_t thread_id, FileId directory, TimePoint now) const;

  // Each thread has at most one open.
  void Add(pid_t thread_id, OpenPtr open);
  OpenPtr Find(pid_t thread_id) const;
  OpenPtr Take(pid_t thread_id);
  std::vector<OpenPtr> ListByName(const PathReference& path) const;
  void MarkOutdated(const PathReference& path);
  // Gives the existing file that `open` has found to the opens of that name with older results.
  void ShareResult(const PreparedOpen& open);
  // The opens that have not reached their lookups, with a reservation from `view_revision`.
  std::vector<OpenPtr> ListByRevision(Revision view_revision) const;

  void BeginCommit(const PathReference& path) { pending_names_.emplace(path.base, path.path); }
  void EndCommit(const PathReference& path);
  bool IsCommitPending(const PathReference& path) const {
    return pending_names_.contains({path.base, path.path});
  }
  std::vector<PathReference> ListPendingCommits(FileId directory) const;
  // Notified at the end of each commit and fetch.
  Condition& changed() { return changed_; }

 private:
  using Name = std::pair<FileId, std::string>;

  // The latest two threads that have done something in a directory.
  class Activity {
   public:
    void Record(pid_t thread_id, TimePoint now);
    bool HasOtherThread(pid_t thread_id, TimePoint now) const;

   private:
    pid_t last_thread_id_ = 0;
    TimePoint last_expiry_ = TimePoint::min();
    TimePoint other_expiry_ = TimePoint::min();
  };
  struct Directory {
    Activity visits;
    Activity creates;
  };

  void RemoveExpired(TimePoint now);

  std::unordered_map<FileId, Directory> directories_;
  std::map<std::pair<pid_t, FileId>, int> miss_counts_;
  std::unordered_map<pid_t, OpenPtr> opens_;
  std::map<Name, std::set<OpenPtr>> opens_by_name_;
  std::multiset<Name> pending_names_;
  TimePoint next_removal_time_ = TimePoint::min();
  Condition changed_;
};

}  // namespace stripeflow::mount
