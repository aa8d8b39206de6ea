#pragma once

#include <map>
#include <set>

#include "redundancy/digest_service.h"

namespace stripeflow {

// Runs the reconciler's passes, one at a time per file. A file with parity has one coordinator, the
// first server of its layout; without parity each home reconciles its own part. Callers drive the
// passes window by window, so a coordinator's crash loses no work that is still needed.
class Coordinator {
 public:
  Coordinator(RedundancyContext& context, DigestService& digests);

 private:
  struct FinishedPass {
    WindowBound start;
    TimePoint start_time;
    bool has_skipped = false;  // Only digests were compared for some of the range.
    bool is_repair = false;
    bool is_urgent = false;
    ReconcileReply reply;
  };

  Task<Result<ReconcileReply>> HandleReconcile(ReconcileRequest request);
  Task<Result<FinishedPass>> ReconcileWindow(const ReconcileRequest& request);
  Task<Result<ReconcileReply>> RunPass(const ReconcileRequest& request, LayoutPtr layout,
                                       WindowRange range);
  TimePoint& GetResumeTime(const ReconcileRequest& request) {
    return request.is_repair ? repair_resume_time_ : reclamation_resume_time_;
  }
  // Every home reports the same overwrite, and every restarted server the same file.
  const FinishedPass* FindFinishedPass(const ReconcileRequest& request, TimePoint min_time) const;
  void RecordFinishedPass(FileId file, const FinishedPass& pass);

  RedundancyContext& context_;
  DigestService& digests_;
  std::set<FileId> locked_files_;
  Condition file_unlocked_;
  // While clients are active, no pass of that kind starts earlier.
  TimePoint repair_resume_time_;
  TimePoint reclamation_resume_time_;
  std::map<std::pair<FileId, WindowBound>, FinishedPass> finished_passes_;  // By the window's end.
};

struct ReconcileProgress {
  WindowRange range;  // What remains.
  // See ReconcileRequest.
  bool skips_protected = false;
  bool is_repair = false;
  bool is_urgent = false;
  bool records_losses = false;
  // See ReconcileReply.
  WindowBound unprotected_end;
  bool has_deferred_work = false;
  bool has_unreadable_data = false;
};

// Has the coordinator of `file` reconcile `progress.range`, in passes that begin after
// `change_time`, which is not in the future. After an error, a new call continues from `progress`.
Task<Status> ReconcileRange(RedundancyContext& context, FileId file, ServerId coordinator,
                            TimePoint change_time, ReconcileProgress& progress);

}  // namespace stripeflow
