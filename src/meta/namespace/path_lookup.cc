#include "meta/namespace/path_lookup.h"

#include <algorithm>

#include "meta/namespace/file_queries.h"
#include "meta/namespace/path_resolver.h"

namespace stripeflow::meta {
namespace {

Status CheckName(const std::string& name) {
  if (name.size() > kMaxNameSize) return MakePathError(ENAMETOOLONG, {.path = name});
  if (name.empty() || name == "." || name == ".." || name.find('/') != std::string::npos)
    return MakeError(EINVAL, "name={:?} is not the name of a directory entry", name);
  return {};
}

Status CheckRequest(const LookupPathRequest& request) {
  if (request.names.size() > LookupPathRequest::kMaxNameCount) {
    return MakeError(EINVAL, "name_count={} exceeds {}", request.names.size(),
                     LookupPathRequest::kMaxNameCount);
  }
  for (const std::string& name : request.names) SF_RETURN_IF_ERROR(CheckName(name));
  return request.sibling_name.empty() ? Status() : CheckName(request.sibling_name);
}

std::vector<KeyRange> PredictKeys(const PathHints& hints, const LookupPathRequest& request) {
  std::vector<KeyRange> keys;
  FileId directory = request.base;
  if (request.includes_base) hints.PredictKeys({directory}, /*needs_parent=*/false, keys);
  for (std::size_t index = 0; index < request.names.size() && directory != 0; ++index) {
    if (index + 1 == request.names.size() && !request.sibling_name.empty())
      hints.PredictKeys({directory, request.sibling_name}, /*needs_parent=*/false, keys);
    directory = hints.PredictKeys({directory, request.names[index]}, /*needs_parent=*/false, keys);
  }
  return keys;
}

Task<Result<std::optional<FileInfo>>> ReadEntry(PathHints& hints, Operation& operation,
                                                PathReference path) {
  SF_CO_ASSIGN_OR_RETURN(const ResolvedPath resolved,
                         co_await ResolvePath(operation, hints, path, /*follows_symlink=*/false));
  if (resolved.id == 0 && !path.path.empty()) co_return std::optional<FileInfo>();
  SF_CO_ASSIGN_OR_RETURN(FileInfo file, co_await ReadFile(operation, path, resolved));
  SF_CO_RETURN_IF_ERROR(co_await AddDirectoryTimes(operation, file));
  co_return std::optional(std::move(file));
}

// No read of an operation sees an earlier state than the one before it.
Task<Result<LookupPathReply>> ReadFiles(PathHints& hints, Operation& operation,
                                        const LookupPathRequest& request) {
  SF_CO_RETURN_IF_ERROR(co_await operation.store().Prefetch(PredictKeys(hints, request)));
  LookupPathReply reply;
  PathReference path{request.base};
  if (request.includes_base) {
    SF_CO_ASSIGN_OR_RETURN(reply.base, co_await ReadEntry(hints, operation, path));
  }
  for (std::size_t index = 0; index < request.names.size(); ++index) {
    path.path = request.names[index];
    SF_CO_ASSIGN_OR_RETURN(std::optional<FileInfo> file,
                           co_await ReadEntry(hints, operation, path));
    if (index + 1 == request.names.size() && !request.sibling_name.empty()) {
      path.path = request.sibling_name;
      SF_CO_ASSIGN_OR_RETURN(reply.sibling, co_await ReadEntry(hints, operation, path));
    }
    if (!file) break;
    reply.files.push_back(std::move(*file));
    if (reply.files.back().type != FileType::kDirectory) break;
    path.base = reply.files.back().id;
  }
  co_return reply;
}

}  // namespace

Task<Result<LookupPathReply>> LookUpPath(const EventLoop& loop, const LeasedStore& store,
                                         PathHints& hints, Operation& operation,
                                         const LookupPathRequest& request) {
  SF_CO_RETURN_IF_ERROR(CheckRequest(request));
  const TimePoint start_time = loop.Now();
  const Revision revision = store.shared_revision();
  SF_CO_ASSIGN_OR_RETURN(LookupPathReply reply, co_await ReadFiles(hints, operation, request));
  if (revision != 0 && revision == store.shared_revision() && loop.Now() < store.expiry()) {
    reply.lease_revision = revision;
    reply.lease_duration_us = std::min(store.expiry() - start_time, LeasedStore::kTerm) / 1us;
  }
  co_return reply;
}

}  // namespace stripeflow::meta
