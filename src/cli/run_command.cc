#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/command_process.h"
#include "cli/job_monitor.h"
#include "cli/job_summary.h"
#include "cli/output.h"
#include "mount_protocol/job_advice.h"

namespace stripeflow {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPreloadLibraryName = "libstripeflow_preload.so";
constexpr int kIoFailureStatus = 74;  // EX_IOERR.
constexpr std::size_t kMaxPrintedFailureCount = 10;

// For Open MPI 4 and 5.
constexpr std::array kAgentVariables = {"OMPI_MCA_orte_fork_agent",
                                        "PRTE_MCA_odls_base_exec_agent"};

constexpr std::array kRankVariables = {"PMIX_RANK", "PMI_RANK", "OMPI_COMM_WORLD_RANK",
                                       "SLURM_PROCID"};
// gfortran reads its variable as an int.
constexpr std::uint64_t kMaxBufferSize = 1024 * kMiB;

// A job may have a `run` around its launcher, and one for each rank.
bool IsFirstRunOfJob() {
  return std::getenv(kJobVariable) == nullptr &&
         std::ranges::none_of(kRankVariables, [](const char* name) {
           const char* const rank = std::getenv(name);
           return rank != nullptr && std::string_view(rank) != "0";
         });
}

// The library is in lib/ of a build tree, and in a subdirectory of it in a Debian package.
Result<fs::path> FindPreloadLibrary(const fs::path& executable) {
  const fs::path prefix = executable.parent_path().parent_path();
  for (const char* directory : {"lib", STRIPEFLOW_LIBRARY_DIRECTORY}) {
    fs::path candidate = prefix / directory / kPreloadLibraryName;
    if (::access(candidate.c_str(), R_OK) == 0) return candidate;
  }
  return MakeError(ENOENT, "cannot find {} under {}", kPreloadLibraryName, prefix.string());
}

Status AddPreloadLibrary(const fs::path& executable) {
  SF_ASSIGN_OR_RETURN(const std::string library, FindPreloadLibrary(executable));
  if (library.find_first_of(" :") != std::string::npos) {
    return MakeError(EINVAL, "LD_PRELOAD cannot name a path with a space or colon: {}", library);
  }
  const char* variable = std::getenv("LD_PRELOAD");
  const std::string libraries = variable != nullptr ? variable : "";
  if (libraries.find(kPreloadLibraryName) == std::string::npos) {
    ::setenv("LD_PRELOAD", (libraries.empty() ? library : libraries + ":" + library).c_str(), 1);
    // AddressSanitizer refuses to start behind a library that might define malloc. This one does
    // not.
    const char* options = std::getenv("ASAN_OPTIONS");
    ::setenv("ASAN_OPTIONS",
             fmt::format("verify_asan_link_order=0:{}", options != nullptr ? options : "").c_str(),
             1);
  }
  return {};
}

class RunCommand final : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddStringList("command", command_, "The program and its arguments, after --")
        .MakeOperand()
        .Require();
    options.AddFlag("write-behind", uses_write_behind_,
                    "Buffer the job's small writes; they are durable only after fsync or close");
    options.AddSize(
        "buffer-size", buffer_size_,
        "The write buffer of C streams and of gfortran's unformatted files; 0 for their defaults",
        0, kMaxBufferSize);
    options.AddFlag("summary", prints_summary_,
                    "Print the job's bytes, rates, call sizes and waiting times to stderr");
    options.AddFlag("json", is_json_, "Print the summary as one line of JSON");
    options.AddFlag("abort-on-error", aborts_on_error_,
                    "Send SIGTERM to the command at its first failed I/O call");
    options.AddFlag("no-preload", skips_preload_, "Send all I/O through the kernel");
  }

  Status Run(const OptionSet& /*options*/) override {
    const bool may_advise = IsFirstRunOfJob();
    const auto start_time = std::chrono::steady_clock::now();
    JobMonitor monitor;
    SF_RETURN_IF_ERROR(monitor.Start(uses_write_behind_));
    SF_RETURN_IF_ERROR(SetEnvironment());
    SF_RETURN_IF_ERROR(process_.Start(command_));
    while (!process_.exit_status()) {
      std::vector<pollfd> events = monitor.GetEvents();
      events.push_back({process_.signal_descriptor(), POLLIN});
      ::poll(events.data(), events.size(), -1);
      process_.HandleSignal();
      for (const std::string& failure : monitor.ReceiveFailures()) HandleFailure(failure);
    }
    process_.UnblockTerminationSignals();
    for (const std::string& failure : monitor.Finish()) HandleFailure(failure);
    exit_status_ = *process_.exit_status();
    if (failure_count_ != 0) {
      PrintMessage(fmt::format("{} I/O failure(s) reported; the job's files may be incomplete",
                               failure_count_));
      if (exit_status_ == 0) exit_status_ = kIoFailureStatus;
    }
    PrintUsage(monitor.usage(), std::chrono::steady_clock::now() - start_time, may_advise);
    return {};
  }

  int GetExitStatus() const override { return exit_status_; }

 private:
  Status SetEnvironment() const {
    std::error_code error;
    const fs::path executable = fs::read_symlink("/proc/self/exe", error);
    if (error) return MakeSystemError("read /proc/self/exe", error.value());
    if (!skips_preload_) SF_RETURN_IF_ERROR(AddPreloadLibrary(executable));
    std::string buffer_option;
    if (buffer_size_ != 0) {
      const std::string size = std::to_string(buffer_size_);
      ::setenv(kBufferSizeVariable, size.c_str(), 1);
      ::setenv("GFORTRAN_UNFORMATTED_BUFFER_SIZE", size.c_str(), 1);
      buffer_option = fmt::format("--buffer-size {} ", size);
    }
    // Makes an mpirun below this process start every rank, on every host, under its own `run`.
    const std::string agent = fmt::format(
        "{} run {}{}{}{}--", executable.string(), uses_write_behind_ ? "--write-behind " : "",
        buffer_option, aborts_on_error_ ? "--abort-on-error " : "",
        skips_preload_ ? "--no-preload " : "");
    for (const char* name : kAgentVariables) ::setenv(name, agent.c_str(), 0);
    return {};
  }

  void PrintUsage(const JobUsage& usage, Duration elapsed_time, bool may_advise) const {
    const std::optional<std::string> advice =
        AdviseOnJob(usage, elapsed_time, {uses_write_behind_, buffer_size_ != 0});
    if (is_json_) {
      Json summary = DescribeJobUsage(usage, elapsed_time);
      summary["advice"] = advice ? Json(*advice) : Json();
      std::fputs((FormatJson(summary) + '\n').c_str(), stderr);
      return;
    }
    if (prints_summary_) std::fputs(FormatJobUsage(usage, elapsed_time).c_str(), stderr);
    if (advice && may_advise) PrintMessage(*advice);
  }

  void HandleFailure(const std::string& report) {
    if (++failure_count_ <= kMaxPrintedFailureCount) PrintMessage("I/O failed: " + report);
    if (failure_count_ == 1 && aborts_on_error_) process_.SendSignal(SIGTERM);
  }

  std::vector<std::string> command_;
  bool uses_write_behind_ = false;
  std::uint64_t buffer_size_ = 0;
  bool prints_summary_ = false;
  bool is_json_ = false;
  bool aborts_on_error_ = false;
  bool skips_preload_ = false;
  CommandProcess process_;
  std::size_t failure_count_ = 0;
  int exit_status_ = 0;
};

const CommandRegistration<RunCommand> kRegistration(
    {.name = "run",
     .summary = "Run a program with faster access to a mount, and check its I/O",
     .details =
         "The program uses files on a Stripeflow mount. Its pread and pwrite calls reach the mount "
         "through shared memory. The exit status is the program's, or 74 if the program reported "
         "success although some of its I/O failed.",
     .examples = {"stripeflow run -- ./model", "mpirun -n 64 stripeflow run -- ./model",
                  "stripeflow run --summary --buffer-size 4MiB -- ./model",
                  "stripeflow run --abort-on-error -- mpirun -n 64 ./model"}});

}  // namespace
}  // namespace stripeflow
