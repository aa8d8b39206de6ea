#pragma once

#include "redundancy/change_tracker.h"

namespace stripeflow {

// Serves `stripeflow scrub`, `damaged` and `reclaim`. The commands hold the cursors.
class Scrubber {
 public:
  Scrubber(RedundancyContext& context, CatchUp& catch_up, FragmentRecovery& recovery,
           ChangeTracker& tracker);

  // Verifies and repairs this server's data and parity of `file`, with retries.
  Task<> ScrubFile(FileId file);

 private:
  Task<Result<ScrubReply>> HandleScrub(ScrubRequest request);
  // These scrub one page from `reply.next`, and advance it.
  Task<Result<ScrubReply>> ScrubNextPage(ScrubRequest request);
  Task<Status> ScrubPage(ScrubReply& reply);
  Task<Status> ScrubFragments(ScrubReply& reply);
  Task<Status> ScrubGroups(ScrubReply& reply);
  // Saves a lookup. After a failure the record is looked up again, since it may have changed.
  Task<bool> VerifyListedData(DataAddress address, ScrubCounts& counts);
  Task<Status> ScrubFragment(FileId file, const StoredFragment& stored, ScrubCounts& counts);
  Task<Status> ScrubGroup(FileId file, const StoredGroup& stored, ScrubCounts& counts);

  Task<Result<FileIdPage>> HandleListDamaged(ListDamagedRequest request);
  Task<Result<bool>> HasLostLiveFragment(FileId file);
  Task<Result<FileIdPage>> HandleListStoredFiles(ListStoredFilesRequest request);

  RedundancyContext& context_;
  CatchUp& catch_up_;
  FragmentRecovery& recovery_;
  ChangeTracker& tracker_;
  // When the scrub began or last found a loss. Every server asks for passes over each file, and
  // those that began after this time serve them all.
  TimePoint change_time_ = context_.loop.Now();
  // No file below `end` had a damage mark at that count, so repeated status queries scan nothing.
  struct {
    std::uint64_t damage_record_count = 0;
    FileId end = 0;
  } unmarked_;
};

}  // namespace stripeflow
