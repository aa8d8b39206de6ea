#pragma once

#include <map>

#include "fuse/cluster_link.h"
#include "meta_client/channel_table.h"
#include "protocol/meta_space_messages.h"
#include "protocol/status_messages.h"

namespace stripeflow::mount {

// Answers statfs. MPI-IO calls it from every rank at every open, so calls share one survey of the
// servers, and a server that does not answer counts with its last figures.
class SpaceMonitor {
 public:
  SpaceMonitor(ClusterLink& link, Network& network, const Credentials& credentials);

  // Returns the sum over all servers.
  Task<SpaceStatus> GetSpace();
  // As of the last GetSpace.
  const MetadataSpace& metadata_space() const { return metadata_space_; }

 private:
  Task<> SurveyServers();
  Task<> QueryMetadataSpace();
  Task<> QueryServer(const ServerInfo& server);

  ClusterLink& link_;
  ChannelTable channels_;
  std::map<ServerId, SpaceStatus> spaces_;
  MetadataSpace metadata_space_;
  TimePoint survey_start_time_ = TimePoint::min();
  TimePoint first_answer_time_ = TimePoint::min();
  bool is_surveying_ = false;
  Condition survey_changed_;
  TaskScope tasks_;
};

}  // namespace stripeflow::mount
