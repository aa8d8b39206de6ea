#include "fuse/space_monitor.h"

#include <algorithm>

namespace stripeflow::mount {
namespace {

constexpr Duration kMaxAge = 1s;
constexpr Duration kSurveyTimeout = 5s;
constexpr Duration kMaxWaitTime = 500ms;

}  // namespace

SpaceMonitor::SpaceMonitor(ClusterLink& link, Network& network, const Credentials& credentials)
    : link_(link), channels_(link.loop(), network, credentials), survey_changed_(link.loop()) {}

Task<SpaceStatus> SpaceMonitor::GetSpace() {
  const TimePoint now = link_.loop().Now();
  if (!is_surveying_ && now - kMaxAge > survey_start_time_) {
    survey_start_time_ = now;
    tasks_.Spawn(SurveyServers());
  }
  // Without earlier figures, the file system would appear to have no space.
  while (is_surveying_ && spaces_.empty()) co_await survey_changed_.Wait();
  if (is_surveying_) {
    co_await survey_changed_.WaitUntil(std::max(survey_start_time_, first_answer_time_) +
                                       kMaxWaitTime);
  }
  std::vector<SpaceStatus> spaces;
  spaces.reserve(spaces_.size());
  for (const auto& [id, space] : spaces_) spaces.push_back(space);
  co_return SumSpace(spaces);
}

Task<> SpaceMonitor::SurveyServers() {
  is_surveying_ = true;
  Task<> metadata_query = QueryMetadataSpace();
  metadata_query.Start();
  const auto view = co_await link_.meta().GetView(kMaxAge, survey_start_time_ + kSurveyTimeout);
  if (view.ok()) {
    std::erase_if(spaces_, [&](const auto& entry) {
      const ServerInfo* server = (*view)->FindServer(entry.first);
      return server == nullptr || server->shard.is_rebuilt;
    });
    std::vector<Task<>> queries;
    for (const ServerInfo& info : (*view)->servers) {
      if (info.HasLiveDisk()) queries.push_back(QueryServer(info));
    }
    co_await WhenAll(std::move(queries));
  }
  co_await metadata_query;
  is_surveying_ = false;
  survey_changed_.NotifyAll();
}

Task<> SpaceMonitor::QueryMetadataSpace() {
  const GetMetadataSpaceRequest request;
  const Result<MetadataSpace> space =
      co_await link_.meta().Call(request, survey_start_time_ + kSurveyTimeout);
  if (space.ok()) metadata_space_ = *space;
}

Task<> SpaceMonitor::QueryServer(const ServerInfo& server) {
  const StatusRequest request;
  const Result<ServerStatus> status =
      co_await channels_.GetChannel(server)->Call(request, survey_start_time_ + kSurveyTimeout);
  if (!status.ok()) co_return;
  if (spaces_.empty()) {
    first_answer_time_ = link_.loop().Now();
    survey_changed_.NotifyAll();
  }
  spaces_[server.id] = status->space;
}

}  // namespace stripeflow::mount
