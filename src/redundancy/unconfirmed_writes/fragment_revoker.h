#pragma once

#include "redundancy/reconciler/writer_fence.h"
#include "redundancy/unconfirmed_writes/row_survey.h"
#include "redundancy/unconfirmed_writes/unconfirmed_fragments.h"

namespace stripeflow {

// Frees an unconfirmed fragment that has never been in a whole group, and its lone rows. Its write
// was never acknowledged and no read has returned it (I24), so its bytes keep their old value.
class FragmentRevoker {
 public:
  FragmentRevoker(RedundancyContext& context, const UnconfirmedFragments& unconfirmed,
                  const WriterFence& writer_fence)
      : context_(context), unconfirmed_(unconfirmed), writer_fence_(writer_fence) {}

  // `entry` is unreadable, or `is_readable` but cannot get parity. Returns false if it may have
  // been in a whole group. After an error, a later call may succeed.
  Task<Result<bool>> TryRevoke(FileId file, const Layout& layout, const FragmentEntry& entry,
                               bool is_readable);

 private:
  // Asks all servers of `layout`. The result lacks some only if RowSurvey::MayHaveBeenProtected.
  Task<Result<RowSurvey>> SurveyRows(const Layout& layout, const FragmentEntry& entry,
                                     const FindGroupRequest& request);
  // kRetryError if holders would still accept the writer's group after the fence.
  Status CheckWriterCanBeFenced(Version version) const;

  RedundancyContext& context_;
  const UnconfirmedFragments& unconfirmed_;
  const WriterFence& writer_fence_;
};

}  // namespace stripeflow
