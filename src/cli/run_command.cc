#include <array>
#include <csignal>
#include <filesystem>

#include "cli/command.h"
#include "cli/command_process.h"
#include "cli/job_monitor.h"
#include "cli/output.h"

namespace stripeflow {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPreloadLibraryName = "libstripeflow_preload.so";
constexpr int kIoFailureStatus = 74;  // EX_IOERR.
constexpr std::size_t kMaxPrintedFailureCount = 10;

// For Open MPI 4 and 5.
constexpr std::array kAgentVariables = {"OMPI_MCA_orte_fork_agent",
                                        "PRTE_MCA_odls_base_exec_agent"};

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
    options.AddFlag("abort-on-error", aborts_on_error_,
                    "Send SIGTERM to the command at its first failed I/O call");
    options.AddFlag("no-preload", skips_preload_, "Send all I/O through the kernel");
  }

  Status Run(const OptionSet& /*options*/) override {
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
    return {};
  }

  int GetExitStatus() const override { return exit_status_; }

 private:
  Status SetEnvironment() const {
    std::error_code error;
    const fs::path executable = fs::read_symlink("/proc/self/exe", error);
    if (error) return MakeSystemError("read /proc/self/exe", error.value());
    if (!skips_preload_) SF_RETURN_IF_ERROR(AddPreloadLibrary(executable));
    // Makes an mpirun below this process start every rank, on every host, under its own `run`.
    const std::string agent = fmt::format(
        "{} run {}{}{}--", executable.string(), uses_write_behind_ ? "--write-behind " : "",
        aborts_on_error_ ? "--abort-on-error " : "", skips_preload_ ? "--no-preload " : "");
    for (const char* name : kAgentVariables) ::setenv(name, agent.c_str(), 0);
    return {};
  }

  void HandleFailure(const std::string& report) {
    if (++failure_count_ <= kMaxPrintedFailureCount) PrintMessage("I/O failed: " + report);
    if (failure_count_ == 1 && aborts_on_error_) process_.SendSignal(SIGTERM);
  }

  std::vector<std::string> command_;
  bool uses_write_behind_ = false;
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
                  "stripeflow run --abort-on-error -- mpirun -n 64 ./model"}});

}  // namespace
}  // namespace stripeflow
