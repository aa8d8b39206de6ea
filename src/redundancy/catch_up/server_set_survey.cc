#include "redundancy/catch_up/server_set_survey.h"

#include "protocol/lost_domains.h"
#include "redundancy/file_cursor.h"

namespace stripeflow {
namespace {

// A repeated listing only finds deletions. It waits for a lease and this multiple of the last one's
// duration.
constexpr int kListingPauseFactor = 16;

}  // namespace

Task<Status> ServerSetSurvey::ListServerSets(std::set<ServerId> servers) {
  const Semaphore::Permit lock = co_await listing_mutex_.Acquire();
  const TimePoint start_time = context_.loop.Now();
  if (start_time < next_listing_time_ && std::ranges::includes(surveyed_servers_, servers))
    co_return Status();
  servers.insert(surveyed_servers_.begin(), surveyed_servers_.end());
  std::set<std::set<ServerId>> server_sets;
  for (FileCursor cursor(context_); cursor.has_more();) {
    SF_CO_ASSIGN_OR_RETURN(const std::vector<ListedFile> files, co_await cursor.ListNextPage());
    for (const ListedFile& file : files) {
      std::set<ServerId> server_set;
      for (const ServerId id : file.layout.servers) {
        if (servers.contains(id)) server_set.insert(id);
      }
      server_sets.insert(std::move(server_set));
    }
  }
  // A deleted file is not listed, so it needs its tombstone before any read.
  SF_CO_RETURN_IF_ERROR(co_await context_.host.SyncFileEvents());
  surveyed_servers_ = std::move(servers);
  server_sets_ = std::move(server_sets);
  const TimePoint end_time = context_.loop.Now();
  next_listing_time_ = end_time + context_.settings.GetLeaseDuration() +
                       kListingPauseFactor * (end_time - start_time);
  co_return Status();
}

bool ServerSetSurvey::IsLossCovered(ServerId peer, const std::vector<ServerId>& servers) const {
  const ClusterView& view = context_.peers.view();
  if (IsLossCoveredInAllFiles(view, servers)) return true;
  if (!std::ranges::all_of(servers, [this](ServerId id) { return surveyed_servers_.contains(id); }))
    return false;
  return std::ranges::all_of(server_sets_, [&](const std::set<ServerId>& server_set) {
    if (!server_set.contains(peer)) return true;
    std::vector<ServerId> lost_servers = servers;
    std::erase_if(lost_servers, [&](ServerId id) { return !server_set.contains(id); });
    return IsLossCoveredInAllFiles(view, lost_servers);
  });
}

}  // namespace stripeflow
