#include "meta/namespace/file_queries.h"

#include <algorithm>
#include <map>

#include "meta/namespace/path_resolver.h"

namespace stripeflow::meta {
namespace {

constexpr std::uint32_t kPageEntryCount = 2048;
constexpr std::size_t kPageByteCount = kMaxBodySize / 2;

// Builds paths from the parents and names in file records.
class PathBuilder {
 public:
  explicit PathBuilder(KeyValueStore& store) : store_(store) {}

  Task<Result<std::string>> BuildPath(const FileInfo& file) {
    std::string path;
    if (file.parent == 0) co_return path;
    path = "/" + file.name;
    std::size_t depth = 0;
    for (FileId id = file.parent; id != kRootDirectoryId; id = directories_[id].parent) {
      if (path.size() > kMaxPathSize) co_return "..." + path;
      if (!directories_.contains(id)) {
        SF_CO_ASSIGN_OR_RETURN(auto stored,
                               co_await ReadValue<FileInfo>(store_, kFiles.GetKey(id)));
        if (!stored.exists()) co_return MakeConflictError();
        directories_[id] = std::move(stored.value);
      }
      // Records from before and after a rename can form a cycle.
      if (++depth > directories_.size()) co_return MakeConflictError();
      path.insert(0, "/" + directories_[id].name);
    }
    co_return path;
  }

 private:
  KeyValueStore& store_;
  std::map<FileId, FileInfo> directories_;
};

Task<Status> PrefetchPath(Operation& operation, const PathHints& hints, const PathReference& path) {
  std::vector<KeyRange> keys;
  hints.PredictKeys(path, /*needs_parent=*/false, keys);
  return operation.store().Prefetch(std::move(keys));
}

}  // namespace

Task<Status> AddDirectoryTimes(Operation& operation, FileInfo& file) {
  if (file.type != FileType::kDirectory) co_return Status();
  const std::string key = kDirectoryTimes.GetKey(file.id);
  SF_CO_ASSIGN_OR_RETURN(const auto times,
                         co_await ReadValue<DirectoryTimes>(operation.store(), key));
  if (!times.exists()) co_return MakeConflictError();
  file.modification_time_ns = times.value.modification_time_ns;
  file.change_time_ns = std::max(file.change_time_ns, times.value.change_time_ns);
  co_return Status();
}

Task<Result<FileInfo>> LookUpFile(PathHints& hints, Operation& operation,
                                  const LookupRequest& request) {
  const bool follows_symlink = request.follows_symlink || request.path.path.ends_with('/');
  SF_CO_RETURN_IF_ERROR(co_await PrefetchPath(operation, hints, request.path));
  SF_CO_ASSIGN_OR_RETURN(const ResolvedPath resolved,
                         co_await ResolvePath(operation, hints, request.path, follows_symlink));
  SF_CO_ASSIGN_OR_RETURN(FileInfo file, co_await ReadFile(operation, request.path, resolved));
  SF_CO_RETURN_IF_ERROR(co_await AddDirectoryTimes(operation, file));
  co_return file;
}

Task<Result<DirectoryPage>> ReadDirectory(PathHints& hints, RangePager& pager, Operation& operation,
                                          const ReadDirectoryRequest& request) {
  if (request.after_name.size() > kMaxNameSize) co_return MakePathError(ENAMETOOLONG, request.path);
  SF_CO_RETURN_IF_ERROR(co_await PrefetchPath(operation, hints, request.path));
  SF_CO_ASSIGN_OR_RETURN(
      const ResolvedPath resolved,
      co_await ResolvePath(operation, hints, request.path, /*follows_symlink=*/true));
  SF_CO_ASSIGN_OR_RETURN(const FileInfo file, co_await ReadFile(operation, request.path, resolved));
  if (file.type != FileType::kDirectory) co_return MakePathError(ENOTDIR, request.path);
  KeyRange range = kEntries.GetChildRange(file.id, kPageEntryCount);
  range.key = GetNextKey(kEntries.GetKey(file.id, request.after_name));
  SF_CO_ASSIGN_OR_RETURN(const auto read, co_await pager.ReadPage(operation.store(), range));
  const RangeResult& result = read.ranges[0];
  DirectoryPage page{.directory = file.id, .parent = file.parent, .has_more = result.has_more};
  for (const KeyValue& entry : result.entries) {
    SF_CO_ASSIGN_OR_RETURN(const EntryRecord record, DecodeValue<EntryRecord>(entry));
    hints.Record(entry.key, record);
    page.entries.push_back({std::string(kEntries.ParseName(entry.key)), record.id, record.type});
  }
  co_return page;
}

Task<Result<FilePage>> ListFiles(RangePager& pager, Operation& operation,
                                 const ListFilesRequest& request) {
  const KeyRange range = kFiles.GetRange(request.first_id, kPageEntryCount);
  SF_CO_ASSIGN_OR_RETURN(const auto read, co_await pager.ReadPage(operation.store(), range));
  const RangeResult& result = read.ranges[0];
  SF_CO_ASSIGN_OR_RETURN(const auto next_file_id,
                         co_await ReadValue<FileId>(operation.store(), kNextFileIdKey));
  FilePage page{.id_limit = next_file_id.value};
  if (result.has_more) page.next_id = kFiles.ParseId(result.entries.back().key) + 1;
  PathBuilder paths(operation.store());
  std::size_t byte_count = 0;
  for (const KeyValue& entry : result.entries) {
    SF_CO_ASSIGN_OR_RETURN(FileInfo file, DecodeValue<FileInfo>(entry));
    if (byte_count >= kPageByteCount) {
      page.next_id = file.id;
      break;
    }
    if (file.type != FileType::kRegular || !request.SelectsLayout(file.layout)) continue;
    ListedFile listed{file.id, std::move(file.layout)};
    if (request.includes_paths) {
      SF_CO_ASSIGN_OR_RETURN(listed.path, co_await paths.BuildPath(file));
    }
    byte_count += entry.value.size() + listed.path.size();
    page.files.push_back(std::move(listed));
  }
  co_return page;
}

Task<Result<FilePage>> GetLayouts(Operation& operation, const GetLayoutsRequest& request) {
  if (request.files.size() > kMaxLayoutRequestCount) {
    co_return MakeError(EINVAL, "file_count={} exceeds {}", request.files.size(),
                        kMaxLayoutRequestCount);
  }
  Transaction read;
  for (const FileId id : request.files) read.reads.push_back({kFiles.GetKey(id)});
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await operation.store().Execute(read));
  FilePage page;
  for (const RangeResult& range : result.ranges) {
    if (range.entries.empty()) continue;
    SF_CO_ASSIGN_OR_RETURN(FileInfo file, DecodeValue<FileInfo>(range.entries[0]));
    if (file.type == FileType::kRegular) page.files.push_back({file.id, std::move(file.layout)});
  }
  co_return page;
}

}  // namespace stripeflow::meta
