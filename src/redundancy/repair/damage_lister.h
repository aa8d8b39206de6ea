#pragma once

#include <map>

#include "redundancy/catch_up/catch_up.h"
#include "redundancy/repair/fragment_recovery.h"

namespace stripeflow {

// Serves `stripeflow damaged`: finds the files in which a read or a size query fails with EIO.
class DamageLister {
 public:
  DamageLister(RedundancyContext& context, CatchUp& catch_up, FragmentRecovery& recovery);

 private:
  // Writes with at least `damage_version` have replaced all local offsets below `end`.
  struct OverwrittenPrefix {
    Version damage_version = 0;
    std::uint64_t end = 0;
  };

  // The fragments of `mark` below `next_key` are readable or dead.
  struct VerifiedPrefix {
    LossMark mark;
    FragmentKey next_key;
  };

  Task<Result<FileIdPage>> HandleListDamaged(ListDamagedRequest request);
  Task<Result<FileIdPage>> CheckSingleFile(FileId file);
  Task<Result<FileIdPage>> ListMarkedFiles(FileId start);
  // Checks the marks of this shard and of acting owners, which cannot list their files cheaply.
  Task<Result<bool>> HasEffectiveMark(const FileListing& listing);
  // Whether this shard's damage mark covers the size, or a byte that has not been overwritten.
  Task<Result<bool>> IsOwnDamageMarkEffective(FileId file, const FileState& state);
  // Whether this shard's loss mark has a live fragment that can be neither read nor recovered.
  Task<Result<bool>> IsOwnLossMarkEffective(FileId file, const FileState& state);
  Task<Result<bool>> IsOwnMarkEffective(FileId file, const FileState& state);
  Task<Result<bool>> IsLiveAndUnreadable(FileId file, FragmentKey key);
  Task<Result<bool>> HasLostLiveFragment(FileId file);

  RedundancyContext& context_;
  CatchUp& catch_up_;
  FragmentRecovery& recovery_;
  // No file below `end` had a mark at that count, so repeated status queries scan nothing.
  struct {
    std::uint64_t damage_record_count = 0;
    FileId end = 0;
  } unmarked_;
  std::map<FileId, OverwrittenPrefix> overwritten_prefixes_;  // A bounded cache.
  std::map<FileId, VerifiedPrefix> verified_prefixes_;        // A bounded cache.
};

}  // namespace stripeflow
