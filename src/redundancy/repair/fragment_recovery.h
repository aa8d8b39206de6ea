#pragma once

#include <map>
#include <set>

#include "redundancy/repair/blocked_recoveries.h"
#include "redundancy/unconfirmed_writes/fragment_revoker.h"
#include "redundancy/unconfirmed_writes/location_revoker.h"

namespace stripeflow {

// Gets the data of this home's fragments that are missing, remote or damaged.
class FragmentRecovery {
 public:
  // Called when handed-off data has been stored at its home. A pass may have freed the fragment
  // while that append was pending, so its range must be examined again.
  using ReturnHandler = Function<void(FileId, const FragmentKey&)>;

  FragmentRecovery(RedundancyContext& context, LocationRevoker& revoker,
                   const UnconfirmedFragments& unconfirmed, FragmentRevoker& fragment_revoker,
                   ReturnHandler on_return);

  // See RedundancyManager::RecoverFragment. Background recovery also stores remote data.
  // ENOENT if the data is gone but no read needs it any more.
  Task<Result<SharedBytes>> Recover(FileId file, FragmentEntry entry, IoPriority priority);
  // Returns the data from this disk if it is intact, and recovers it otherwise. ENOENT if there is
  // no such fragment.
  Task<Result<SharedBytes>> ReadOrRecover(FileId file, FragmentKey key, IoPriority priority);
  // Makes this home store the fragment. Fails only if a later attempt may succeed.
  Task<Result<RepairOutcome>> RepairFragment(FileId file, FragmentKey key);
  // Returns the data of a fragment of this home from any server that has a copy. A client that has
  // changed delegates leaves a second one, and a rebuild one of a fragment that this disk has.
  Task<Result<ByteVector>> FetchOtherCopy(FileId file, const FragmentEntry& entry,
                                          IoPriority priority);

  // Whether the entry is kStored, and not known to be damaged.
  bool IsReadable(FileId file, const FragmentEntry& entry) const;
  // The fragments whose last recovery found no data. Past a bound, only one is kept per file.
  std::vector<FragmentKey> ListUnrecoverable(FileId file) const;
  // The first file from `start` on that has such a fragment, or the largest id.
  FileId FindUnrecoverableFile(FileId start) const;
  void ForgetUnrecoverable(FileId file, const FragmentKey& key);
  // See RebuildStatus::blocked_file.
  FileId GetBlockedFile() const { return blocked_.GetBlockedFile(); }

 private:
  // FetchData, but no data counts as lost while a disk of the file is absent (I20), unless
  // CountsAsLost allows it. Lost data of a failed write is revoked.
  Task<Result<ByteVector>> FetchDataOrWait(FileId file, const FragmentEntry& entry,
                                           IoPriority priority);
  // Whether a fragment whose recovery has failed for `blocked_time` waits for no absent disk.
  Task<Result<bool>> CountsAsLost(FileId file, const Layout& layout, FragmentKey key,
                                  Duration blocked_time);
  bool IsUnrecoverable(FileId file, const FragmentKey& key) const;
  Task<Result<ByteVector>> FetchData(FileId file, const FragmentEntry& entry, IoPriority priority);
  Task<Result<ByteVector>> Reconstruct(FileId file, const Layout& layout, const Fragment& fragment,
                                       IoPriority priority);
  // Cuts a trimmed copy from its original again. The original stays until the copy has parity.
  Task<Result<ByteVector>> RepeatTrim(FileId file, const Fragment& copy, IoPriority priority);
  // Turns an `error` of FetchData into that of Recover, and records a loss.
  Task<Status> ClassifyFailure(FileId file, const FragmentEntry& entry, Status error);
  Task<Status> StoreData(FileId file, const FragmentEntry& entry, SharedBytes data,
                         IoPriority priority);
  // EAGAIN if the index no longer has `entry` in the same state.
  Task<Status> CheckUnchanged(FileId file, const FragmentEntry& entry);
  void RecordUnrecoverable(FileId file, const FragmentKey& key);

  RedundancyContext& context_;
  LocationRevoker& revoker_;
  const UnconfirmedFragments& unconfirmed_;
  FragmentRevoker& fragment_revoker_;
  ReturnHandler on_return_;
  Semaphore foreground_permits_;
  Semaphore background_permits_;
  Semaphore pull_permits_;
  std::uint64_t pending_pull_bytes_ = 0;  // Of uncommitted pulls that GetSpareBytes limits.
  std::map<FileId, std::set<FragmentKey>> unrecoverable_;
  BlockedRecoveries blocked_{context_};
};

}  // namespace stripeflow
