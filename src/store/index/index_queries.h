#pragma once

#include <map>
#include <set>
#include <vector>

#include "store/index/index_schema.h"

// The blocking reads of the index. Those named like a method of Store have its contract.
namespace stripeflow::index_queries {

// What the store keeps in memory.
struct Summary {
  std::optional<IndexHead> head;
  std::map<Variable, std::uint64_t> variables;
  std::map<ServerId, LogPosition> member_positions;
  std::map<ServerId, LogPosition> peer_positions;
  std::vector<SegmentUsage> segments;
};
Result<Summary> LoadSummary(IndexSnapshot& snapshot);

Result<FileState> GetFileState(IndexSnapshot& snapshot, FileId file);
Result<FileSummary> GetFileSummary(IndexSnapshot& snapshot, FileId file);
Result<RangeSnapshot> FindFragments(IndexSnapshot& snapshot, FileId file, ServerId home,
                                    const std::vector<Extent>& ranges);
Result<LimitedSnapshot> FindFragmentsWithLimit(IndexSnapshot& snapshot, FileId file, ServerId home,
                                               const std::vector<Extent>& ranges,
                                               std::size_t max_extent_count);
Result<RangeSnapshot> FindFragmentsWithPruning(IndexSnapshot& snapshot, FileId file, ServerId home,
                                               const std::vector<Extent>& ranges,
                                               const FragmentPruner& prune);
Result<std::optional<StoredFragment>> GetFragment(IndexSnapshot& snapshot, FileId file,
                                                  const FragmentKey& key);
Result<std::optional<StoredGroup>> GetGroup(IndexSnapshot& snapshot, FileId file, GroupId group);
Result<std::vector<FileListing>> ListFiles(IndexSnapshot& snapshot, FileId start, std::size_t limit,
                                           LogPosition min_position);
Result<std::vector<StoredFragment>> ListFragments(IndexSnapshot& snapshot, FileId file,
                                                  const FragmentKey& start, std::size_t limit);
Result<std::vector<StoredGroup>> ListGroups(IndexSnapshot& snapshot, FileId file, GroupId start,
                                            std::size_t limit);
Result<std::vector<StoredMember>> ListMembers(IndexSnapshot& snapshot, FileId file,
                                              const FragmentKey& start, GroupId start_group,
                                              std::size_t limit);

// Returns the entries of `batch` whose data the index still refers to, with `source` set to it.
Result<std::vector<LogEntry>> FindLiveEntries(IndexSnapshot& snapshot, const LogBatch& batch);

struct LiveEntryPage {
  std::vector<LogEntry> entries;
  // Nullopt after the last page.
  std::optional<std::string> next_key = MakeKey(KeySpace::kRecord);
};
// Like FindLiveEntries for all batches of the segments with `generations`, without their headers.
// The pages together scan the whole index.
Result<LiveEntryPage> ScanLiveEntries(IndexSnapshot& snapshot,
                                      const std::set<std::uint64_t>& generations,
                                      const std::string& start_key);

}  // namespace stripeflow::index_queries
