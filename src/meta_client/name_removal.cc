#include "meta_client/name_removal.h"

#include <numeric>

#include "protocol/format_messages.h"
#include "protocol/meta_removal_messages.h"

namespace stripeflow {
namespace {

constexpr std::size_t kSingleRemovalConcurrency = 8;

// Returns the indexes of the names that remain.
Task<Result<std::vector<std::uint32_t>>> RemoveFilesAtOnce(MetaClient& meta, FileId directory,
                                                           std::span<const std::string> names,
                                                           std::atomic<Revision>& known_revision,
                                                           TimePoint deadline) {
  RemoveFilesRequest request{.directory = directory, .max_revision = known_revision};
  if (request.max_revision == 0) {
    const GetActiveFormatRequest query;
    SF_CO_ASSIGN_OR_RETURN(const ActiveFormat format, co_await meta.Call(query, deadline));
    if (format.version < RemoveFilesRequest::kFormatVersion)
      co_return MakeError(EPROTONOSUPPORT, "active_format_version={}", format.version);
    SF_CO_ASSIGN_OR_RETURN(const RemoveFilesReply first, co_await meta.Call(request, deadline));
    request.max_revision = first.revision;
  }
  request.names.assign(names.begin(), names.end());
  Result<RemoveFilesReply> reply = co_await meta.Call(request, deadline);
  known_revision = reply.ok() ? reply->revision : 0;
  SF_CO_RETURN_IF_ERROR(reply);
  if (std::ranges::any_of(reply->skipped_indexes,
                          [&](auto index) { return index >= names.size(); }))
    co_return MakeError(EPROTO, "a skipped index exceeds name_count={}", names.size());
  co_return std::move(reply->skipped_indexes);
}

}  // namespace

Task<Result<std::vector<Status>>> RemoveNames(MetaClient& meta, FileId directory,
                                              std::span<const std::string> names,
                                              bool are_directories,
                                              std::atomic<Revision>& known_revision,
                                              TimePoint deadline) {
  std::vector<std::uint32_t> indexes(names.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  if (!are_directories) {
    auto remaining = co_await RemoveFilesAtOnce(meta, directory, names, known_revision, deadline);
    if (remaining.status().code() != EPROTONOSUPPORT) {
      SF_CO_ASSIGN_OR_RETURN(indexes, std::move(remaining));
    }
  }
  std::vector<Status> outcomes(names.size());
  const auto remove_name = [&](std::size_t position) -> Task<> {
    const std::size_t index = indexes[position];
    const RemoveRequest request{.path = {directory, names[index]}, .is_directory = are_directories};
    const Result<RemoveReply> reply = co_await meta.Remove(request, deadline);
    if (reply.status().code() != ENOENT) outcomes[index] = reply.status();
  };
  co_await ForEachConcurrently(indexes.size(), kSingleRemovalConcurrency, remove_name);
  co_return outcomes;
}

}  // namespace stripeflow
