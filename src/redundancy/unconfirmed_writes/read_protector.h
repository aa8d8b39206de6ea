#pragma once

#include <memory>

#include "redundancy/unconfirmed_writes/fragment_revoker.h"
#include "redundancy/unconfirmed_writes/regrouped_fragments.h"
#include "redundancy/unconfirmed_writes/unconfirmed_fragments.h"

namespace stripeflow {

// Makes sure that an unconfirmed fragment is in a whole group before a read returns its bytes
// (I24). It looks for the writer's group, and otherwise has servers of other domains store mirrors.
// If none has room, it revokes a fragment that cannot have been acknowledged.
class ReadProtector {
 public:
  ReadProtector(RedundancyContext& context, UnconfirmedFragments& unconfirmed,
                RegroupedFragments& regrouped, FragmentRevoker& revoker)
      : context_(context), unconfirmed_(unconfirmed), regrouped_(regrouped), revoker_(revoker) {}

  // See RedundancyManager::ProtectFragment.
  Task<Status> ProtectFragment(FileId file, FragmentEntry entry, TimePoint deadline);

 private:
  // The concurrent reads of one fragment share it.
  struct Attempt {
    explicit Attempt(EventLoop& loop) : ended(loop) {}
    std::optional<Status> outcome;
    Condition ended;
    TaskScope task;
  };

  Task<Status> FindOrCreateGroup(FileId file, FragmentEntry entry);
  Task<Status> FindGroup(FileId file, const Layout& layout, const FragmentEntry& entry);
  // The servers with disks outside the domains of `occupied`; only the live ones, if there are any.
  std::vector<ServerId> ListMirrorHolders(const Layout& layout,
                                          std::vector<ServerId> occupied) const;
  // Stores one for each row, as far as domains are left. ENOSPC if all those for a row are full.
  Task<Status> CreateMirrors(FileId file, const Layout& layout, const FragmentEntry& entry);
  // Returns the one of `holders` that has stored the mirror.
  Task<Result<ServerId>> SendMirror(const MirrorRequest& request,
                                    const std::vector<ServerId>& holders);
  // Lets reads return `entry` without a whole group.
  Task<Status> ExposeFragment(const FragmentEntry& entry);
  // Returns kRetryError once `entry` is revoked, and succeeds if its write may be acknowledged.
  Task<Status> RevokeOrExpose(FileId file, const Layout& layout, const FragmentEntry& entry);

  RedundancyContext& context_;
  UnconfirmedFragments& unconfirmed_;
  RegroupedFragments& regrouped_;
  FragmentRevoker& revoker_;
  std::map<FileFragmentKey, std::weak_ptr<Attempt>> attempts_;
};

}  // namespace stripeflow
