#pragma once

#include <map>
#include <set>

#include "cluster/cluster_monitor.h"

// Repairs what a killed migration, or a restore of etcd after a finished one, has left.
namespace stripeflow {

// The sealed files and the copies that the storage servers have.
struct MigrationSurvey {
  std::map<FileId, MigrationState> files;
  std::set<ServerId> listed_servers;
  std::set<ServerId> absent_servers;  // Those that have a disk and could not be listed.
  Status error;                       // Of the first of those.
};

// A copy whose replacement of `original` was undone by a restore of etcd. It has the only data.
struct DetachedCopy {
  FileId original = 0;
  FileId id = 0;
  CopyOrigin origin;
};

Result<MigrationSurvey> SurveyMigrations(ClusterMonitor& monitor);

Result<std::vector<DetachedCopy>> FindDetachedCopies(ClusterMonitor& monitor,
                                                     const MigrationSurvey& survey);
// Returns EBUSY, with the operator's next step, unless `copies` is empty.
Status CheckNoDetachedCopies(const std::vector<DetachedCopy>& copies);
// Replaces each original by its copy again.
Status RecoverCopies(ClusterMonitor& monitor, const std::vector<DetachedCopy>& copies);

// Removes the temporary copies of all drains, and unseals all files. A concurrent
// migration then fails without replacing its file. It changes nothing if there are detached copies.
Status AbortMigrations(ClusterMonitor& monitor, const MigrationSurvey& survey);

}  // namespace stripeflow
