#include <nlohmann/json.hpp>

#include "cli/file_command.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/signals.h"
#include "tools/tree_copy.h"

namespace stripeflow {
namespace {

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
    options.AddFlag("preserve", copy_options_.preserves_attributes, "Keep modes and times")
        .SetShortName('p');
    options.AddFlag("quiet", is_quiet_, "Show no progress").SetShortName('q');
    options.AddSize("stripe-size", copy_options_.stripe_size, "Stripe size of the new files", 1);
    options.AddInteger("stripe-count", copy_options_.stripe_count, "Servers for each new file", 1);
    DefineCommonOptions(options);
  }

  Status Run(const OptionSet& options) override {
    if (is_json() && destination_ == "-") {
      return MakeError(EINVAL, "--json and the destination - both need the standard output");
    }
    std::vector<Location> sources;
    for (const std::string& source : sources_) {
      SF_ASSIGN_OR_RETURN(sources.emplace_back(), Locate(source, kStandardInputPath, options));
    }
    SF_ASSIGN_OR_RETURN(const Location destination,
                        Locate(destination_, kStandardOutputPath, options));

    const auto start_time = std::chrono::steady_clock::now();
    SF_ASSIGN_OR_RETURN(const CopySummary summary, Copy(sources, destination));
    if (is_json()) {
      PrintJson({{"files", summary.file_count},
                 {"bytes", summary.byte_count},
                 {"seconds", ToSeconds(std::chrono::steady_clock::now() - start_time)}});
    }
    return {};
  }

 private:
  Result<Location> Locate(const std::string& operand, const char* stream_path,
                          const OptionSet& options) {
    const std::optional<std::string> cluster_path = ParseClusterPath(operand);
    if (!cluster_path) return Location{local_, operand == "-" ? stream_path : operand};
    SF_ASSIGN_OR_RETURN(const DirectoryPtr cluster, GetCluster(options));
    return Location{cluster, *cluster_path};
  }

  Result<CopySummary> Copy(const std::vector<Location>& sources, const Location& destination) {
    ProgressBar progress("cp", ProgressUnit::kBytes, !is_quiet_);
    CopyOptions options = copy_options_;
    options.umask = GetUmask();
    options.on_progress = [&](std::uint64_t copied_size, std::uint64_t total_size) {
      progress.Update(copied_size, total_size);
      return IsTerminationRequested() ? Status(EINTR, "interrupted by a signal") : Status();
    };
    CatchTerminationSignals();
    return CopyPaths(sources, destination, is_recursive_, options);
  }

  const DirectoryPtr local_ = CreateLocalFileSystem();
  std::vector<std::string> sources_;
  std::string destination_;
  bool is_recursive_ = false;
  bool is_quiet_ = false;
  CopyOptions copy_options_;
};

const CommandRegistration<CopyCommand> kRegistration({
    .name = "cp",
    .summary = "Copy files to, from or within the cluster",
    .details = "Each file appears under its name only once it is complete and durable, so a failed "
               "or interrupted copy leaves the previous file intact. Long runs of zeros become "
               "holes.",
    .examples = {"stripeflow cp restart.nc sf:/run7/", "stripeflow cp -r sf:/run7 ./archive",
                 "tar c results | stripeflow cp - sf:/results.tar"},
});

}  // namespace
}  // namespace stripeflow
