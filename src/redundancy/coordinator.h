#pragma once

#include <map>
#include <set>

#include "protocol/peer_messages.h"
#include "redundancy/context.h"

namespace stripeflow {

// Runs the reconciler's passes, one at a time per file. A file with parity has one coordinator, the
// first server of its layout; without parity each home reconciles its own part. Callers drive the
// passes window by window, so a coordinator's crash loses no work that is still needed.
class Coordinator {
 public:
  explicit Coordinator(RedundancyContext& context);

 private:
  struct FinishedPass {
    WindowBound start;
    TimePoint start_time;
    ReconcileReply reply;
  };

  Task<Result<ReconcileReply>> HandleReconcile(ReconcileRequest request);
  Task<Result<ReconcileReply>> RunPass(FileId file, WindowRange range);
  // Every home reports the same overwrite, and every restarted server the same file.
  const FinishedPass* FindFinishedPass(FileId file, WindowBound start, TimePoint min_time) const;
  void RecordFinishedPass(FileId file, const FinishedPass& pass);

  RedundancyContext& context_;
  std::set<FileId> locked_files_;
  Condition file_unlocked_;
  Semaphore pass_permits_;
  std::map<std::pair<FileId, WindowBound>, FinishedPass> finished_passes_;  // By the window's end.
};

struct ReconcileProgress {
  WindowRange range;  // What remains.
  bool has_deferred_work = false;
};

// Has the coordinator of `file` reconcile `progress.range`, in passes that begin after
// `change_time`. After an error, a new call continues from `progress`.
Task<Status> ReconcileRange(RedundancyContext& context, FileId file, ServerId coordinator,
                            TimePoint change_time, ReconcileProgress& progress);

}  // namespace stripeflow
