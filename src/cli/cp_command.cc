#include <nlohmann/json.hpp>

#include "cli/file_command.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/signals.h"
#include "cluster/drain.h"
#include "cluster/migration_steps.h"
#include "tools/tree_copy.h"

namespace stripeflow {
namespace {

using LossMap = std::map<std::string, FileLosses>;

Json DescribeLosses(const LossMap& losses) {
  Json files = Json::array();
  for (const auto& [path, lost] : losses) {
    Json ranges = Json::array();
    for (const Extent& range : lost.ranges) {
      ranges.push_back({{"offset", range.offset}, {"size", range.size}});
    }
    files.push_back({{"path", path},
                     {"lost_ranges", std::move(ranges)},
                     {"minimum_size", lost.minimum_size ? Json(*lost.minimum_size) : Json()}});
  }
  return files;
}

// Uses the standard error, since the copy may go to the standard output.
void PrintLosses(const std::string& path, const FileLosses& lost) {
  for (const Extent& range : lost.ranges) {
    PrintMessage(fmt::format("{}: offset={} size={} is lost and was copied as zeros", path,
                             range.offset, range.size));
  }
  if (!lost.minimum_size) return;
  PrintMessage(
      fmt::format("{}: copied size={}; the file may have been longer", path, *lost.minimum_size));
}

class CopyCommand final : public FileCommand {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddPathList("SOURCE", sources_, "Local path, sf:/path, or - for standard input")
        .MakeOperand()
        .Require();
    options.AddPath("DESTINATION", destination_, "Local path, sf:/path, or - for standard output")
        .MakeOperand()
        .Require();
    options.AddFlag("recursive", is_recursive_, "Copy directories").SetShortName('r');
    options
        .AddFlag("preserve", copy_options_.preserves_attributes,
                 "Keep modes, times, ACLs and user attributes")
        .SetShortName('p');
    options.AddFlag("salvage", salvages_, "Copy what survives of damaged files, and list the rest");
    options.AddFlag("quiet", is_quiet_, "Show no progress").SetShortName('q');
    options.AddSize("stripe-size", copy_options_.stripe_size, "Stripe size of the new files", 1);
    options.AddInteger("stripe-count", copy_options_.stripe_count, "Servers for each new file", 1);
    DefineCommonOptions(options);
  }

  Status Run(const OptionSet& options) override {
    if (is_json() && (destination_ == "-" || destination_ == kStandardOutputPath)) {
      return MakeError(EINVAL, "--json and the destination {} both need the standard output",
                       destination_);
    }
    std::vector<Location> sources;
    for (const std::string& source : sources_) {
      SF_ASSIGN_OR_RETURN(sources.emplace_back(), Locate(source, kStandardInputPath, options));
    }
    SF_ASSIGN_OR_RETURN(const Location destination,
                        Locate(destination_, kStandardOutputPath, options));

    const auto start_time = std::chrono::steady_clock::now();
    SF_ASSIGN_OR_RETURN(const CopySummary summary, Copy(sources, destination));
    const LossMap losses = salvage_.TakeLosses();
    if (is_json()) {
      Json report = {{"files", summary.file_count},
                     {"bytes", summary.byte_count},
                     {"seconds", ToSeconds(std::chrono::steady_clock::now() - start_time)}};
      if (salvages_) report["damaged_files"] = DescribeLosses(losses);
      PrintJson(report);
    }
    if (losses.empty()) return {};
    return MakeError(EIO, "{} of {} copies may be incomplete", losses.size(), summary.file_count);
  }

 private:
  Result<Location> Locate(const std::string& operand, const char* stream_path,
                          const OptionSet& options) {
    const std::optional<std::string> cluster_path = ParseClusterPath(operand);
    if (!cluster_path) return Location{local_, operand == "-" ? stream_path : operand};
    SF_ASSIGN_OR_RETURN(const DirectoryPtr cluster, GetCluster(options, salvages_));
    return Location{cluster, *cluster_path};
  }

  Result<CopySummary> Copy(const std::vector<Location>& sources, const Location& destination) {
    ProgressBar progress("cp", ProgressUnit::kBytes, !is_quiet_);
    CopyOptions options = copy_options_;
    if (salvages_) options.salvage = &salvage_;
    options.umask = GetUmask();
    options.on_progress = [&](std::uint64_t copied_size, std::uint64_t total_size) {
      progress.Update(copied_size, total_size);
      return IsTerminationRequested() ? Status(EINTR, "interrupted by a signal") : Status();
    };
    options.rewrite_file = [&](const FileCopy& copy) { return RewriteFile(copy, options); };
    CatchTerminationSignalsWithTimeout();
    return CopyPaths(sources, destination, is_recursive_, options);
  }

  // A rename of the copy would discard the writes that the file has got since it was read.
  Status RewriteFile(const FileCopy& copy, const CopyOptions& options) {
    const Location& location = copy.source.directory->IsCluster() ? copy.source : copy.target;
    if (!location.directory->IsCluster()) return KeepLocalFile(copy);
    if (!monitor_) {
      SF_ASSIGN_OR_RETURN(monitor_, ClusterMonitor::Create(config_path()));
    }
    SF_ASSIGN_OR_RETURN(const FileInfo original, LookUpFile(*monitor_, copy.attributes.id));
    ListedFile file{
        .id = original.id, .layout = original.layout, .path = ToClusterPath(location.ToString())};
    file.layout.stripe_size = options.stripe_size;
    file.layout.stripe_count = options.stripe_count;
    const auto on_progress = [&](std::uint64_t copied_size) {
      return options.on_progress(copied_size, copy.attributes.size);
    };
    return MigrateFile(*monitor_, *location.directory, kNoServer, file, on_progress,
                       options.salvage);
  }

  // A local path cannot seal the file, so it is only made durable like any target.
  Status KeepLocalFile(const FileCopy& copy) const {
    if (salvages_) {
      return MakeError(
          EINVAL, "{} and {} are the same file; --salvage needs its sf: path or another target",
          copy.source.ToString(), copy.target.ToString());
    }
    FileSystem& directory = *copy.target.directory;
    for (const std::string& path : {copy.target.path, std::string(".")}) {
      SF_ASSIGN_OR_RETURN(const auto file, directory.Open(path, {}));
      SF_RETURN_IF_ERROR(file->Flush());
    }
    return {};
  }

  const DirectoryPtr local_ = CreateLocalFileSystem();
  std::unique_ptr<ClusterMonitor> monitor_;
  std::vector<std::string> sources_;
  std::string destination_;
  bool is_recursive_ = false;
  bool salvages_ = false;
  SalvageReport salvage_{PrintLosses};
  bool is_quiet_ = false;
  CopyOptions copy_options_;
};

const CommandRegistration<CopyCommand> kRegistration({
    .name = "cp",
    .summary = "Copy files to, from or within the cluster",
    .details =
        "Each file appears under its name only once it is complete and durable, so a failed "
        "or interrupted copy leaves the previous file intact. Long runs of zeros become "
        "holes. With --salvage, the lost ranges of damaged files are copied as zeros and listed, "
        "as are files whose size is lost; the exit status is then 1.",
    .examples = {"stripeflow cp restart.nc sf:/run7/", "stripeflow cp -r sf:/run7 ./archive",
                 "tar c results | stripeflow cp - sf:/results.tar"},
});

}  // namespace
}  // namespace stripeflow
