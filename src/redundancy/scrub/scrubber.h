#pragma once

#include "redundancy/reconciler/change_tracker.h"

namespace stripeflow {

// Serves `stripeflow scrub` and `reclaim`. The commands hold the cursors.
class Scrubber {
 public:
  Scrubber(RedundancyContext& context, CatchUp& catch_up, FragmentRecovery& recovery,
           ChangeTracker& tracker);

  // Verifies and repairs the data and parity of `file` that this disk stores, with retries.
  Task<> ScrubFile(FileId file);

 private:
  // kAllData includes the fragments that are missing or at a delegate.
  enum class Scope : std::uint8_t { kStoredData, kAllData };

  Task<Result<ScrubReply>> HandleScrub(ScrubRequest request);
  // A page that begins with the shard's first file from `start` on, or is empty.
  Task<Result<FileIdPage>> FindNextFile(FileId start);
  // Fills `listed_files_`, and returns an id above those of all files.
  Task<Result<FileId>> LoadFileList(FileId start);
  // These scrub one page from `reply.next`, and advance it.
  Task<Result<ScrubReply>> ScrubNextPage(ScrubRequest request);
  Task<Status> ScrubPage(ScrubReply& reply, Scope scope);
  Task<Status> ScrubFragments(ScrubReply& reply, Scope scope);
  Task<Status> ScrubGroups(ScrubReply& reply);
  // Saves a lookup. After a failure the record is looked up again, since it may have changed.
  Task<bool> VerifyListedData(DataAddress address, ScrubCounts& counts);
  Task<Status> ScrubFragment(FileId file, const StoredFragment& stored, ScrubCounts& counts);
  // Verifies and repairs the copy of a kRemote `entry` that this home has no room for.
  Task<Status> ScrubCopy(FileId file, const FragmentEntry& entry, ScrubCounts& counts);
  Task<Status> RepairCopy(FileId file, const FragmentEntry& entry);
  Task<Status> ScrubGroup(FileId file, const StoredGroup& stored, ScrubCounts& counts);

  Task<Result<FileIdPage>> HandleListStoredFiles(ListStoredFilesRequest request);

  RedundancyContext& context_;
  CatchUp& catch_up_;
  FragmentRecovery& recovery_;
  ChangeTracker& tracker_;
  // When the scrub began or last found a loss. Every server asks for passes over each file, and
  // those that began after this time serve them all.
  TimePoint change_time_ = context_.loop.Now();
  // An acting owner stores no files. This is the metadata service's page from `listed_start_`.
  FilePage listed_files_;
  FileId listed_start_ = std::numeric_limits<FileId>::max();
};

}  // namespace stripeflow
