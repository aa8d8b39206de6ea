#include "simulation/cluster/store_contents.h"

#include <spdlog/spdlog.h>

namespace stripeflow::simulation {
namespace {

constexpr std::size_t kNoLimit = 1 << 20;

std::string DescribeFragment(const Fragment& fragment) {
  return fmt::format("home={} version={:x} tag={:x} [{},{}) size={}", fragment.home,
                     fragment.version, fragment.tag, fragment.extents.front().offset,
                     fragment.extents.back().end(), fragment.GetSize());
}

void LogRecords(const FileRecords& records) {
  for (const StoredFragment& stored : records.fragments) {
    spdlog::trace("server {} file {} state={} {}", records.server, records.file,
                  static_cast<int>(stored.entry.state), DescribeFragment(stored.entry.fragment));
  }
  for (const StoredGroup& stored : records.groups) {
    for (const GroupMember& member : stored.group.members) {
      spdlog::trace("server {} file {} group={:x} {}", records.server, records.file,
                    stored.group.id, DescribeFragment(member.fragment));
    }
  }
}

Task<Status> AddRecords(ServerId server, Store& store, std::vector<FileRecords>& all_records) {
  SF_CO_ASSIGN_OR_RETURN(const auto files, co_await store.ListFiles(0, kNoLimit));
  const FragmentKey first_key;
  for (const FileListing& listing : files) {
    FileRecords records{server, listing.file, listing.state};
    SF_CO_ASSIGN_OR_RETURN(records.fragments,
                           co_await store.ListFragments(listing.file, first_key, kNoLimit));
    SF_CO_ASSIGN_OR_RETURN(records.groups, co_await store.ListGroups(listing.file, 0, kNoLimit));
    if (spdlog::should_log(spdlog::level::trace)) LogRecords(records);
    all_records.push_back(std::move(records));
  }
  co_return Status();
}

}  // namespace

std::vector<FileRecords> ListAllRecords(Cluster& cluster) {
  std::vector<FileRecords> all_records;
  for (const auto& server : cluster.servers()) {
    if (server->store() == nullptr) {
      cluster.history.ReportViolation(server->host() + " stopped without a fault");
      break;
    }
    cluster.history.Expect(cluster.Run(AddRecords(server->id(), *server->store(), all_records)),
                           "listing the records of " + server->host());
  }
  return all_records;
}

}  // namespace stripeflow::simulation
