#include <poll.h>
#include <spawn.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <filesystem>

#include "cli/command.h"
#include "cli/output.h"
#include "mount_protocol/job.h"

namespace stripeflow {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPreloadLibraryName = "libstripeflow_preload.so";
constexpr int kIoFailureStatus = 74;  // EX_IOERR.
constexpr int kNotExecutableStatus = 126;
constexpr int kNotFoundStatus = 127;
constexpr int kSignalStatusBase = 128;
constexpr std::size_t kMaxPrintedFailureCount = 10;
constexpr std::array kForwardedSignals = {SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};

// Applied unless the variable is already set.
constexpr std::array<std::pair<const char*, const char*>, 3> kDefaultVariables = {{
    // gfortran otherwise transfers 128 KiB at a time. This is one stripe of 64 servers.
    {"GFORTRAN_UNFORMATTED_BUFFER_SIZE", "4194304"},
    // Prefers ROMIO, if Open MPI has it. OMPIO ignores I/O errors, creates a file for each rank at
    // each open, and makes a system call for each piece of an independent strided transfer.
    {"OMPI_MCA_io_ompio_priority", "1"},
    // If OMPIO is used, its collective writes sieve. Its asynchronous ones make a request for each
    // contiguous run, and a field with a land mask has runs of a few hundred bytes.
    {"OMPI_MCA_fcoll_vulcan_async_io", "2"},
}};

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
    SF_ASSIGN_OR_RETURN(JobListener listener, JobListener::Create());
    if (const char* job_id = std::getenv(kJobVariable)) enclosing_job_id_ = job_id;
    SF_RETURN_IF_ERROR(SetEnvironment(listener.job_id()));
    SF_ASSIGN_OR_RETURN(const FileDescriptor signals, CatchSignals());
    const Status spawn_status = SpawnCommand();
    if (!spawn_status.ok()) {
      PrintMessage(spawn_status.message());
      exit_status_ = spawn_status.code() == ENOENT ? kNotFoundStatus : kNotExecutableStatus;
      return {};
    }
    while (child_ != 0) {
      std::array<pollfd, 2> events = {{{signals.get(), POLLIN}, {listener.descriptor(), POLLIN}}};
      ::poll(events.data(), events.size(), -1);
      if (events[0].revents != 0) HandleSignal(signals.get());
      while (const std::optional<std::string> report = listener.ReceiveReport()) {
        HandleFailure(*report);
      }
    }
    if (failure_count_ != 0) {
      PrintMessage(fmt::format("{} I/O failure(s) reported; the job's files may be incomplete",
                               failure_count_));
      if (exit_status_ == 0) exit_status_ = kIoFailureStatus;
    }
    return {};
  }

  int GetExitStatus() const override { return exit_status_; }

 private:
  Status SetEnvironment(const std::string& job_id) const {
    std::error_code error;
    const fs::path executable = fs::read_symlink("/proc/self/exe", error);
    if (error) return MakeSystemError("read /proc/self/exe", error.value());
    if (!skips_preload_) SF_RETURN_IF_ERROR(AddPreloadLibrary(executable));
    ::setenv(kJobVariable, job_id.c_str(), 1);
    if (uses_write_behind_) ::setenv(kWriteBehindVariable, "1", 1);
    for (const auto& [name, value] : kDefaultVariables) ::setenv(name, value, 0);
    // Makes an mpirun below this process start every rank, on every host, under its own `run`.
    const std::string agent = fmt::format(
        "{} run {}{}{}--", executable.string(), uses_write_behind_ ? "--write-behind " : "",
        aborts_on_error_ ? "--abort-on-error " : "", skips_preload_ ? "--no-preload " : "");
    for (const char* name : kAgentVariables) ::setenv(name, agent.c_str(), 0);
    return {};
  }

  Result<FileDescriptor> CatchSignals() {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGCHLD);
    for (const int signal : kForwardedSignals) sigaddset(&signals, signal);
    // An inherited SIG_IGN would discard the command's exit status.
    std::signal(SIGCHLD, SIG_DFL);
    ::sigprocmask(SIG_BLOCK, &signals, &original_mask_);
    FileDescriptor descriptor(::signalfd(-1, &signals, SFD_CLOEXEC));
    if (!descriptor.is_valid()) return MakeSystemError("signalfd");
    return descriptor;
  }

  Status SpawnCommand() {
    std::vector<char*> arguments;
    for (std::string& word : command_) arguments.push_back(word.data());
    arguments.push_back(nullptr);
    posix_spawnattr_t attributes;
    ::posix_spawnattr_init(&attributes);
    ::posix_spawnattr_setsigmask(&attributes, &original_mask_);
    ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
    const int error =
        ::posix_spawnp(&child_, arguments[0], nullptr, &attributes, arguments.data(), environ);
    ::posix_spawnattr_destroy(&attributes);
    return error == 0 ? Status() : MakeSystemError(fmt::format("run {}", command_[0]), error);
  }

  void HandleSignal(int descriptor) {
    signalfd_siginfo signal{};
    if (::read(descriptor, &signal, sizeof(signal)) != sizeof(signal)) return;
    int status = 0;
    if (signal.ssi_signo != SIGCHLD) {
      // The terminal signals the whole process group, which includes the command.
      if (signal.ssi_code != SI_KERNEL) ::kill(child_, static_cast<int>(signal.ssi_signo));
    } else if (::waitpid(child_, &status, WNOHANG) == child_) {
      child_ = 0;
      exit_status_ = WIFEXITED(status) ? WEXITSTATUS(status) : kSignalStatusBase + WTERMSIG(status);
    }
  }

  void HandleFailure(const std::string& report) {
    if (++failure_count_ <= kMaxPrintedFailureCount) PrintMessage("I/O failed: " + report);
    if (failure_count_ > 1) return;
    ReportJobFailure(enclosing_job_id_, report);
    if (aborts_on_error_ && child_ != 0) ::kill(child_, SIGTERM);
  }

  std::vector<std::string> command_;
  bool uses_write_behind_ = false;
  bool aborts_on_error_ = false;
  bool skips_preload_ = false;
  std::string enclosing_job_id_;
  sigset_t original_mask_{};
  pid_t child_ = 0;
  std::size_t failure_count_ = 0;
  int exit_status_ = 0;
};

const CommandRegistration<RunCommand> kRegistration(
    {.name = "run",
     .summary = "Run a program with faster access to a mount, and check its I/O",
     .details =
         "The program uses files on a Stripeflow mount. Its reads and writes reach the mount "
         "through shared memory. The exit status is the program's, or 74 if the program reported "
         "success although some of its I/O failed.",
     .examples = {"stripeflow run -- ./model", "mpirun -n 64 stripeflow run -- ./model",
                  "stripeflow run --write-behind -- mpirun -n 64 ./model"}});

}  // namespace
}  // namespace stripeflow
