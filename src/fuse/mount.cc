#include "fuse/mount.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <array>
#include <filesystem>
#include <functional>

#include "fuse/connection/handshake.h"
#include "fuse/connection/request_rejecter.h"
#include "fuse/jobs/dead_mount_report.h"
#include "fuse/operations/operation_table.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kHousekeepingInterval = 1s;

Status CheckMountPoint(const std::string& path) {
  struct stat attributes {};
  if (::stat(path.c_str(), &attributes) != 0) {
    if (errno != ENOTCONN) return MakeSystemError(fmt::format("mount point {}", path));
    return MakeError(ENOTCONN, "{0} is a dead mount: run fusermount3 -u {0}", path);
  }
  if (!S_ISDIR(attributes.st_mode)) {
    return MakeSystemError(fmt::format("mount point {}", path), ENOTDIR);
  }
  return {};
}

std::string FormatKernelOptions(const MountOptions& options) {
  // With default_permissions the kernel checks every access against the file's mode and ACL.
  return fmt::format("fsname={},subtype=stripeflow,default_permissions,noatime{}{}",
                     FormatMountSource(), options.allows_other_users ? ",allow_other" : "",
                     options.is_read_only ? ",ro" : "");
}

}  // namespace

Result<std::unique_ptr<Mount>> Mount::Create(EventLoop& loop, MountOptions options,
                                             Callback on_unmounted) {
  SF_RETURN_IF_ERROR(CheckMountPoint(options.mount_point));
  std::unique_ptr<Mount> mount(new Mount(loop, std::move(options)));
  SF_RETURN_IF_ERROR(mount->CreateShards());
  SF_RETURN_IF_ERROR(mount->MountSession());
  SF_RETURN_IF_ERROR(mount->jobs_.Start(mount->connection_.descriptor,
                                        ReadMountIdentity(mount->options_.mount_point)));
  mount->write_intents_.Start(mount->GetNamespaceShard().link().meta(),
                              std::bind_front(IsAborted, mount->connection_.descriptor));
  for (const auto& shard : mount->shards_) shard->Start();
  mount->reader_ = std::make_unique<RequestReader>(
      mount->session_.get(), *mount->buffers_, mount->shards_.size(),
      [&loop, callback = std::make_shared<Callback>(std::move(on_unmounted))] {
        loop.Post([callback] { (*callback)(); });
      },
      mount->async_io_ ? &mount->async_io_->dispatch_barrier : nullptr);
  mount->hidden_mount_->WaitUntilStarted();
  mount->rings_.ProbeKernel(mount->connection_);
  mount->RunHousekeeping();
  return mount;
}

Mount::Mount(EventLoop& loop, MountOptions options)
    : options_(std::move(options)), clock_(loop), housekeeping_timer_(loop) {}

Mount::~Mount() {
  jobs_.Stop();
  // From now on, calls fail without reaching a shard.
  jobs_.ReportEnd();
  reader_.reset();
  if (backing_) backing_->StopReading();
  // Shards post to each other, so all must stop before any is destroyed.
  for (const auto& shard : shards_) shard->RequestStop();
  for (const auto& shard : shards_) shard->Join();
  // This ends the requests of the shards' own executors, which their destructors wait for.
  if (backing_) backing_->Disconnect();
  if (buffers_) rejecter_ = StartRequestRejecter(connection_.descriptor, buffers_->buffer_size());
  if (session_) {
    fuse_session_exit(session_.get());
    fuse_session_unmount(session_.get());
  }
}

Shard& Mount::GetShard(FileId file) {
  constexpr std::uint64_t kFibonacciMultiplier = 0x9E3779B97F4A7C15;
  return *shards_[(file * kFibonacciMultiplier >> 32) * options_.shard_count >> 32];
}

Shard& Mount::GetShardInRotation() { return *shards_[rotation_index_++ % options_.shard_count]; }

Status Mount::CreateShards() {
  while (shards_.size() < options_.shard_count + 1) {
    SF_ASSIGN_OR_RETURN(std::unique_ptr<EpollLoop> loop, EpollLoop::Create());
    shards_.push_back(std::make_unique<Shard>(*this, options_, std::move(loop)));
    SF_RETURN_IF_ERROR(shards_.back()->executor().EnsureThread());
  }
  return {};
}

Session Mount::CreateSession(const fuse_lowlevel_ops& operations) {
  std::string program = "stripeflow";
  std::string kernel_options = "-o" + FormatKernelOptions(options_);
  std::array words = {program.data(), kernel_options.data()};
  fuse_args arguments = FUSE_ARGS_INIT(words.size(), words.data());
  Session session(fuse_session_new(&arguments, &operations, sizeof(operations), this),
                  fuse_session_destroy);
  fuse_opt_free_args(&arguments);
  return session;
}

Status Mount::MountSession() {
  std::error_code error;
  const std::filesystem::path mount_point = std::filesystem::canonical(options_.mount_point, error);
  if (error)
    return MakeSystemError(fmt::format("mount point {}", options_.mount_point), error.value());
  SF_ASSIGN_OR_RETURN(
      const bool uses_async_io,
      ChooseAsyncIo(options_.uses_async_io, std::bind_front(&Mount::CreateSession, this)));
  if (uses_async_io) async_io_ = std::make_unique<AsyncIo>(shards_.size());
  session_ = CreateSession(MakeOperationTable());
  if (!session_ || fuse_session_mount(session_.get(), options_.mount_point.c_str()) != 0) {
    return MakeError(EIO, "cannot mount {}: FUSE needs fusermount3 and access to /dev/fuse",
                     options_.mount_point);
  }
  auto backing = BackingConnection::Create(CreateSession(MakeBackingOperationTable()));
  const RequestedFeatures features{
      .has_acls = true, .has_passthrough = backing.ok(), .has_async_io = uses_async_io};
  SF_ASSIGN_OR_RETURN(const KernelProperties kernel, AnswerInitRequest(session_.get(), features));
  buffers_ = std::make_unique<RequestBufferPool>(kernel.max_transfer_size);
  SF_ASSIGN_OR_RETURN(const dev_t device, ReadDeviceNumber(options_.mount_point));
  hidden_mount_.emplace(mount_point, device);
  connection_ = {.descriptor = fuse_session_fd(session_.get()),
                 .device = device,
                 .mount_point = mount_point,
                 .hidden_directory = hidden_mount_->path(),
                 .hidden_mount = hidden_mount_->token(),
                 .flush_takes_lock = kernel.flush_takes_lock};
  abort_process_.emplace(
      connection_.device,
      DeadMountService{connection_.descriptor, buffers_->buffer_size(),
                       std::bind_front(ReportCallOnDeadMount, options_.mount_point)});
  const Status status =
      backing.ok() ? (*backing)->Start(connection_.descriptor, *buffers_) : backing.status();
  if (status.ok()) {
    backing_ = std::move(*backing);
    connection_.backing = backing_.get();
  } else {
    spdlog::debug("mappings get no backing files, which need Linux 6.9 and CAP_SYS_ADMIN: {}",
                  status.message());
  }
  return {};
}

void Mount::RunHousekeeping() {
  buffers_->Trim();
  jobs_.ForgetThreads();
  if (async_io_) async_io_->processes.RemoveUnused();
  shared_buffers_.RemoveUnused();
  staged_writes_.RemoveUnused();
  directories_.RemoveExpired(clock_.Now());
  hints_.RemoveExpired(clock_.Now());
  retries_.RemoveExpired(clock_.Now());
  housekeeping_timer_.StartAfter(kHousekeepingInterval, [this] { RunHousekeeping(); });
}

}  // namespace stripeflow::mount
