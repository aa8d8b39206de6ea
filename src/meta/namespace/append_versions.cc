#include "meta/namespace/append_versions.h"

#include <algorithm>

#include "meta/namespace/path_resolver.h"

namespace stripeflow::meta {
namespace {

// Files share the keys, so that they need no deletion.
constexpr Table kAppendVersions{"/stripeflow/append_versions/"};
constexpr std::uint64_t kBucketCount = 4093;

struct HomeRecord {
  ServerId home = 0;
  FileId file = 0;  // The one with `max_version`.
  Version max_version = 0;
  Version max_other_version = 0;  // Of the bucket's other files.
  SF_FIELDS(home, file, max_version, max_other_version)

  void Raise(FileId appended_file, Version version) {
    if (appended_file != file) {
      max_other_version = std::max(max_other_version, std::min(version, max_version));
      if (version > max_version) file = appended_file;
    }
    max_version = std::max(max_version, version);
  }
};

struct BucketRecord {
  std::vector<HomeRecord> homes;
  SF_FIELDS(homes)
};

std::string GetBucketKey(FileId file) { return kAppendVersions.GetKey(file % kBucketCount); }

}  // namespace

Task<Result<EmptyReply>> RecordAppendVersions(SpaceLimiter& space, Operation& operation,
                                              const RecordAppendVersionsRequest& request) {
  SF_CO_RETURN_IF_ERROR(space.CheckFreeSpace(WriteClass::kEssential));
  SF_CO_ASSIGN_OR_RETURN(const FileInfo file, co_await ReadFile(operation, request.file));
  const std::vector<ServerId>& servers = file.layout.servers;
  SF_CO_ASSIGN_OR_RETURN(auto bucket,
                         co_await operation.Read<BucketRecord>(GetBucketKey(request.file)));
  std::vector<HomeRecord>& homes = bucket.value.homes;
  for (const auto& [home, version] : request.versions) {
    if (std::ranges::find(servers, home) == servers.end())
      co_return MakeError(EINVAL, "server={} is not a home of file={}", home, request.file);
    auto record = std::ranges::find(homes, home, &HomeRecord::home);
    if (record == homes.end()) record = homes.insert(record, {.home = home});
    record->Raise(request.file, version);
  }
  operation.Write(GetBucketKey(request.file), bucket.value);
  space.NoteWrites(operation.transaction());
  co_return EmptyReply();
}

Task<Result<FindLaterAppendReply>> FindLaterAppend(Operation& operation,
                                                   const FindLaterAppendRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(const auto bucket,
                         co_await operation.Read<BucketRecord>(GetBucketKey(request.file)));
  const std::vector<HomeRecord>& homes = bucket.value.homes;
  const auto has_later_append = [&](const HomeVersion& write) {
    const auto record = std::ranges::find(homes, write.home, &HomeRecord::home);
    if (record == homes.end()) return false;
    return write.version <
           (record->file == request.file ? record->max_version : record->max_other_version);
  };
  co_return FindLaterAppendReply{std::ranges::any_of(request.versions, has_later_append)};
}

}  // namespace stripeflow::meta
