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

  Task<Result<FileIdPage>> HandleListDamaged(ListDamagedRequest request);
  Task<Result<FileIdPage>> CheckSingleFile(FileId file);
  Task<Result<FileIdPage>> ListMarkedFiles(FileId start);
  // Checks the marks of this shard and of acting owners, which cannot list their files cheaply.
  Task<Result<bool>> HasEffectiveMark(const FileListing& listing);
  // Whether this shard's damage mark covers the size, or a byte that has not been overwritten.
  Task<Result<bool>> IsOwnMarkEffective(FileId file, const FileState& state);
  Task<Result<bool>> HasLostLiveFragment(FileId file);

  RedundancyContext& context_;
  CatchUp& catch_up_;
  FragmentRecovery& recovery_;
  // No file below `end` had a damage mark at that count, so repeated status queries scan nothing.
  struct {
    std::uint64_t damage_record_count = 0;
    FileId end = 0;
  } unmarked_;
  std::map<FileId, OverwrittenPrefix> overwritten_prefixes_;  // A bounded cache.
};

}  // namespace stripeflow
