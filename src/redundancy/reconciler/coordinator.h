#pragma once

#include <map>

#include "protocol/purge_messages.h"
#include "redundancy/reconciler/digest_service.h"
#include "redundancy/reconciler/pass_scheduler.h"

namespace stripeflow {

// Hands the reconciler's passes over a file to the servers of its set in turn, so it sees no
// descriptor itself. A file with parity has one coordinator, the first server of its layout that
// responds; without parity each home reconciles its own part. Callers drive the passes window by
// window, so a coordinator's crash loses no work that is still needed.
class Coordinator {
 public:
  Coordinator(RedundancyContext& context, DigestService& digests);

 private:
  struct FinishedPass {
    WindowBound start;
    TimePoint start_time;
    bool has_skipped = false;  // Only digests were compared for some of the range.
    bool is_repair = false;
    bool is_reclamation = false;
    ReconcileReply reply;
  };

  Task<Result<ReconcileReply>> HandleReconcile(ReconcileRequest request);
  Task<Result<EmptyReply>> HandlePurge(PurgeRequest request);
  Task<Result<LayoutPtr>> GetOwnLayout(FileId file);
  Task<Result<PassOutcome>> ReconcileWindow(RunPassRequest request, LayoutPtr layout);
  ServerId ChooseWorker(const Layout& layout, const ReconcileRequest& request);
  // Every home reports the same overwrite, and every restarted server the same file.
  const FinishedPass* FindFinishedPass(const ReconcileRequest& request, TimePoint min_time) const;
  void RecordFinishedPass(FileId file, const FinishedPass& pass);

  RedundancyContext& context_;
  DigestService& digests_;
  PassScheduler scheduler_;
  std::size_t pass_count_ = 0;
  std::map<std::pair<FileId, WindowBound>, FinishedPass> finished_passes_;  // By the window's end.
  std::map<FileId, Revision> purged_revisions_;
};

}  // namespace stripeflow
