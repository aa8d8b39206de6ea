#include "bench/checkpoint_directory.h"

#include <unistd.h>

#include "tools/file_tree.h"
#include "tools/parallel.h"

namespace stripeflow {
namespace {

constexpr const char* kManifestName = "stripeflow-bench.manifest";

bool IsValid(const Workload& workload) {
  return workload.pattern <= Pattern::kStrided && workload.rank_count > 0 &&
         workload.transfer_size > workload.min_transfer_size && workload.total_size > 0;
}

}  // namespace

Result<CheckpointDirectory> CheckpointDirectory::Connect(const BenchOptions& options,
                                                         std::uint64_t seed, int open_flags) {
  const std::string name =
      options.phase ? options.name : fmt::format("{}-{:016x}", options.name, seed);
  const std::optional<std::string> cluster_path = ParseClusterPath(options.directory);
  if (!cluster_path) {
    return CheckpointDirectory(CreateLocalFileSystem(open_flags),
                               JoinPath(options.directory, name));
  }
  ClientOptions client_options = options.client;
  client_options.timeout = std::chrono::ceil<std::chrono::milliseconds>(options.timeout);
  SF_ASSIGN_OR_RETURN(auto file_system, ConnectClusterFileSystem(client_options));
  return CheckpointDirectory(std::move(file_system), JoinPath(*cluster_path, name));
}

Status CheckpointDirectory::Prepare(Replacement replacement) const {
  Status status = file_system_->MakeDirectory(path_, 0755).status();
  if (status.code() != EEXIST) return status;
  // Its owner could add symbolic links, which the ranks would follow.
  SF_ASSIGN_OR_RETURN(const FileAttributes attributes, file_system_->Stat(path_));
  if (attributes.uid != ::geteuid()) {
    return MakeError(EEXIST, "{} belongs to uid={}; choose another --name",
                     file_system_->FormatPath(path_), attributes.uid);
  }
  return ReplaceFiles(replacement);
}

Status CheckpointDirectory::WriteManifest(const Checkpoint& checkpoint) const {
  SF_ASSIGN_OR_RETURN(const auto file,
                      file_system_->Open(GetFilePath(kManifestName),
                                         {.can_write = true, .creates = true, .stripe_count = 1}));
  SF_RETURN_IF_ERROR(file->Write(0, Encode(checkpoint)));
  return file->Flush();
}

Result<Checkpoint> CheckpointDirectory::ReadManifest() const {
  const std::string path = GetFilePath(kManifestName);
  const auto file = file_system_->Open(path, {});
  if (file.status().code() == ENOENT) {
    return MakeError(ENOENT, "{} holds no complete checkpoint; run --phase write first",
                     file_system_->FormatPath(path_));
  }
  SF_RETURN_IF_ERROR(file);
  ByteVector bytes(Encode(Checkpoint()).size());
  SF_RETURN_IF_ERROR((*file)->Read(0, bytes));
  Result<Checkpoint> checkpoint = Decode<Checkpoint>(bytes);
  if (checkpoint.ok() && IsValid(checkpoint->writers)) return checkpoint;
  return MakeError(EINVAL, "{} is not a valid manifest", file_system_->FormatPath(path));
}

Status CheckpointDirectory::Remove() const {
  SF_RETURN_IF_ERROR(ReplaceFiles(Replacement::kRemove));
  return file_system_->RemoveDirectory(path_);
}

Status CheckpointDirectory::ReplaceFiles(Replacement replacement) const {
  SF_ASSIGN_OR_RETURN(const auto entries, file_system_->ListDirectory(path_));
  for (const DirectoryEntryInfo& entry : entries) {
    if (!Checkpoint::IsFileName(entry.name)) {
      return MakeError(EEXIST, "{} was not created by the benchmark; choose another --name",
                       file_system_->FormatPath(GetFilePath(entry.name)));
    }
  }
  SF_RETURN_IF_ERROR(IgnoreError(file_system_->Unlink(GetFilePath(kManifestName)), ENOENT));
  if (replacement == Replacement::kOverwrite) return {};
  return RunInParallel(entries.size(), kMetadataConcurrency, [&](std::size_t index) {
    const std::string path = GetFilePath(entries[index].name);
    const Status status =
        replacement == Replacement::kRemove
            ? file_system_->Unlink(path)
            : file_system_->Open(path, {.can_write = true, .truncates = true}).status();
    return IgnoreError(status, ENOENT);
  });
}

}  // namespace stripeflow
