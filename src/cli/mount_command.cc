#include <fcntl.h>
#include <sched.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "cli/command.h"
#include "cli/output.h"
#include "cli/service_log.h"
#include "cli/signals.h"
#include "cluster/cluster_monitor.h"
#include "config/client_config.h"
#include "fuse/mount.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxShardCount = 64;

std::size_t GetDefaultShardCount() {
  cpu_set_t cpus;
  const int cpu_count = ::sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : 1;
  return std::clamp(cpu_count / 2, 1, 8);
}

// A quarter of the host's memory.
std::size_t GetDefaultSharedMemorySize() {
  return static_cast<std::size_t>(::sysconf(_SC_PHYS_PAGES)) * ::getpagesize() / 4 / kMiB * kMiB;
}

// Leaves the terminal and the working directory, and logs to syslog.
Status DetachFromCaller() {
  const FileDescriptor null_device(::open("/dev/null", O_RDWR | O_CLOEXEC));
  if (!null_device.is_valid() || ::chdir("/") != 0) return MakeSystemError("detach the mount");
  SetServiceLog("mount", std::make_shared<spdlog::sinks::syslog_sink_mt>(
                             "stripeflow", LOG_PID, LOG_DAEMON, /*enable_formatting=*/false));
  for (int descriptor = 0; descriptor <= STDERR_FILENO; ++descriptor) {
    ::dup2(null_device.get(), descriptor);
  }
  return {};
}

class MountCommand final : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddPath("mount-point", options_.mount_point, "An existing directory")
        .MakeOperand()
        .Require();
    AddClientConfigOption(options, config_path_);
    AddJsonOption(options, is_json_);
    options.AddFlag("foreground", is_foreground_, "Stay in the foreground and log to stderr")
        .SetShortName('f');
    options.AddFlag("allow-other", options_.allows_other_users,
                    "Let other users access the mount, subject to permissions (default for root)");
    options.AddFlag("read-only", options_.is_read_only, "Refuse all changes");
    options.AddDuration("timeout", options_.timeout,
                        "How long a call waits for the cluster before it fails with EIO", 1ms);
    options.AddDuration("connect-timeout", connect_timeout_,
                        "How long to wait for the metadata service before mounting", 1ms);
    options.AddFlag("write-behind", options_.uses_write_behind,
                    "Buffer small writes; they are durable only after fsync or close");
    options.AddSize("write-behind-size", options_.write_behind_size,
                    "The most data that write-behind holds", kMiB);
    options.AddFlag("async-io", enables_async_io_,
                    "Run libaio and io_uring calls concurrently on any kernel; io_uring then needs "
                    "explicit offsets, and O_DIRECT to write");
    options.AddFlag("no-async-io", disables_async_io_,
                    "Run the libaio and io_uring calls of a thread one at a time on any kernel");
    options_.shared_memory_size = GetDefaultSharedMemorySize();
    options.AddSize("shared-memory-size", options_.shared_memory_size,
                    "The most memory that one user's processes under `run` share with the mount");
    options.AddSize("stripe-size", options_.stripe_size,
                    "The stripe size of new files; 0 for the default", 0, kMaxStripeSize);
    options.AddInteger("stripe-count", options_.stripe_count,
                       "The stripe count of new files; 0 for the default", 0, kMaxServerSetSize);
    options_.shard_count = GetDefaultShardCount();
    options.AddInteger("threads", options_.shard_count, "The number of I/O threads", 1,
                       kMaxShardCount);
  }

  Status Run(const OptionSet& options) override {
    if (options_.stripe_size != 0 && options_.stripe_size < kMinStripeSize) {
      return MakeError(EINVAL, "--stripe-size={} is below the minimum of {}", options_.stripe_size,
                       kMinStripeSize);
    }
    if (enables_async_io_ && disables_async_io_)
      return {EINVAL, "--async-io and --no-async-io exclude each other"};
    if (enables_async_io_ || disables_async_io_) options_.uses_async_io = enables_async_io_;
    SF_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(config_path_));
    SF_ASSIGN_OR_RETURN(options_.cluster_key, ReadKeyFile(config.key_file));
    options_.meta_addresses = config.meta_addresses;
    if (config.timeout && !options.IsAssigned("timeout")) options_.timeout = *config.timeout;
    SF_RETURN_IF_ERROR(WaitForCluster(options.IsAssigned("connect-timeout")
                                          ? connect_timeout_
                                          : std::min(connect_timeout_, options_.timeout)));
    options_.allows_other_users |= ::geteuid() == 0;
    std::error_code error;
    options_.mount_point = std::filesystem::absolute(options_.mount_point, error);
    if (error) return MakeSystemError("resolve the mount point", error.value());
    if (!is_foreground_) return ServeInBackground();
    SetServiceLog("mount");
    return Serve([] { return Status(); });
  }

  int GetExitStatus() const override { return exit_status_; }

 private:
  // Signals still have their default action here, so they end the wait.
  Status WaitForCluster(Duration timeout) const {
    SF_ASSIGN_OR_RETURN(const auto monitor, ClusterMonitor::Create(config_path_));
    return monitor->CallMeta(GetClusterViewRequest(), timeout).status();
  }

  Status Serve(const Function<Status()>& on_mounted) {
    SF_ASSIGN_OR_RETURN(const std::unique_ptr<EpollLoop> loop, EpollLoop::Create());
    const auto stop = [&loop] { loop->Stop(); };
    SF_ASSIGN_OR_RETURN(const auto termination_handler, TerminationHandler::Create(*loop, stop));
    SF_ASSIGN_OR_RETURN(const auto mount, mount::Mount::Create(*loop, options_, stop));
    if (is_json_) {
      PrintJson({{"mount_point", options_.mount_point}, {"pid", ::getpid()}});
      std::fflush(stdout);
    }
    SF_RETURN_IF_ERROR(on_mounted());
    spdlog::info("mounted {:?}{}", options_.mount_point,
                 mount->async_io() != nullptr ? " with async I/O" : "");
    loop->Run();
    return {};
  }

  // The child prints its own errors until it is mounted, and then tells the parent.
  Status ServeInBackground() {
    std::array<int, 2> ends{};
    if (::pipe2(ends.data(), O_CLOEXEC) != 0) return MakeSystemError("pipe2");
    const FileDescriptor reader(ends[0]);
    FileDescriptor writer(ends[1]);
    const pid_t child = ::fork();
    if (child < 0) return MakeSystemError("fork");
    if (child == 0) {
      ::setsid();
      return Serve([&]() -> Status {
        SF_RETURN_IF_ERROR(DetachFromCaller());
        WriteFully(writer.get(), AsBytes("\n"));
        return {};
      });
    }
    writer = FileDescriptor();
    char byte = 0;
    if (::read(reader.get(), &byte, 1) != 1) {
      ::waitpid(child, nullptr, 0);
      exit_status_ = 1;
    }
    return {};
  }

  mount::MountOptions options_;
  std::string config_path_;
  Duration connect_timeout_ = 10s;
  bool is_foreground_ = false;
  bool enables_async_io_ = false;
  bool disables_async_io_ = false;
  bool is_json_ = false;
  int exit_status_ = 0;
};

const CommandRegistration<MountCommand> kRegistration(
    {.name = "mount",
     .summary = "Mount the cluster with FUSE",
     .details = "Returns once the file system is mounted. Unmount it with fusermount3 -u "
                "MOUNT_POINT, or send SIGTERM to the mount process.",
     .examples = {"stripeflow mount /mnt/stripeflow",
                  "stripeflow mount --foreground --timeout 30s /mnt/stripeflow"}});

}  // namespace
}  // namespace stripeflow
