#pragma once

#include "meta/membership/view_cache.h"
#include "meta/namespace/layout_index.h"
#include "meta/placement/pool_plan.h"

namespace stripeflow::meta {

// Keeps the pools in line with the membership, and their links in line with the files.
class PoolUpdater {
 public:
  static constexpr Duration kPollInterval = 1s;

  PoolUpdater(OperationRunner& runner, ViewCache& views, LayoutIndex& layouts, PoolLimits limits)
      : runner_(runner), views_(views), layouts_(layouts), limits_(limits) {}

  Task<Status> UpdateMembers();
  // Lists all files, unless the pools have no links or those of the last listing are still needed.
  Task<Status> RemoveUnusedLinks();

 private:
  // Files that together need all of `links`.
  struct LinkUsage {
    Revision move_revision = 0;  // See kPoolMoveKey.
    std::vector<PoolSet> links;
    std::vector<FileId> files;
  };

  Task<Result<EmptyReply>> WritePlan(Operation& operation);
  Task<Result<bool>> CheckFilesExist(const std::vector<FileId>& files);
  Task<Result<bool>> CheckRevisionIsPublished(const ClusterView& view, Revision revision);
  Task<Result<LinkUsage>> FindUsedLinks(const ClusterView& view);

  OperationRunner& runner_;
  ViewCache& views_;
  LayoutIndex& layouts_;
  const PoolLimits limits_;
  LinkUsage usage_;
  TimePoint next_listing_time_ = TimePoint::min();
};

}  // namespace stripeflow::meta
