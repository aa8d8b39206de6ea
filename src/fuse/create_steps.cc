#include "fuse/create_steps.h"

#include <cstring>

#include "fuse/mount.h"
#include "fuse/namespace_operations.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kCreatorPollInterval = 1ms;

// Of the threads that open one new name, the first creates it and the others then find it.
Task<Status> Prepare(Shard& shard, pid_t thread_id, std::uint64_t directory_handle,
                     PathReference path) {
  PreparedCreates& creates = shard.mount().prepared_creates();
  const LookupRequest lookup{.path = path};
  const TimePoint deadline = shard.link().GetDeadline();
  const TimePoint wait_deadline = shard.loop().Now() + PreparedCreates::kLifetime;
  while (shard.loop().Now() < wait_deadline) {
    creates.Begin(thread_id, directory_handle, path);
    if (creates.IsBeingCreated(path)) {
      co_await SleepFor(shard.loop(), kCreatorPollInterval);
      continue;
    }
    Task<Result<FileInfo>> directory_lookup = shard.link().LookUpFile(path.base);
    directory_lookup.Start();
    const Result<FileInfo> file = co_await shard.link().meta().Call(lookup, deadline);
    if (!file.ok() && file.status().code() != ENOENT) co_return file.status();
    SF_CO_ASSIGN_OR_RETURN(const FileInfo directory, co_await directory_lookup);
    if (file.ok() && file->type != FileType::kRegular) break;
    const std::optional<FileInfo> found = file.ok() ? std::optional(*file) : std::nullopt;
    if (creates.SetLookupResult(thread_id, path, directory, found, shard.loop().Now())) {
      co_return Status();
    }
  }
  creates.End(thread_id, path);
  co_return Status();
}

Task<Status> Create(Shard& shard, pid_t thread_id, PathReference path) {
  PreparedCreates& creates = shard.mount().prepared_creates();
  const std::optional<DeferredCreate> create =
      creates.TakeDeferred(thread_id, path, shard.loop().Now());
  if (!create) co_return MakeError(EINVAL, "no create of name={} is deferred", path.path);
  SF_CO_ASSIGN_OR_RETURN(FileInfo info,
                         co_await CreateFile(shard, create->caller, path, create->mode));
  creates.SetCreatedFile(thread_id, path, std::move(info), shard.loop().Now());
  co_return Status();
}

}  // namespace

Task<Status> ServeCreateStep(Shard& shard, Request& request, FileId directory,
                             std::uint64_t directory_handle, CreateMessage message) {
  const pid_t thread_id = request.caller().pid;
  const PathReference path{
      directory, std::string(message.name.data(), ::strnlen(message.name.data(), NAME_MAX))};
  // The threads of another PID namespace all have the id 0.
  if (thread_id == 0 || path.path.empty() || path.path.find('/') != std::string::npos) {
    co_return MakeError(EINVAL, "pid={} cannot prepare name={}", thread_id, path.path);
  }
  switch (message.step) {
    case CreateStep::kPrepare:
      SF_CO_RETURN_IF_ERROR(co_await Prepare(shard, thread_id, directory_handle, path));
      break;
    case CreateStep::kCreate:
      SF_CO_RETURN_IF_ERROR(co_await Create(shard, thread_id, path));
      break;
    case CreateStep::kResume:
      shard.mount().prepared_creates().Resume(thread_id, path);
      break;
    case CreateStep::kEnd:
      shard.mount().prepared_creates().End(thread_id, path);
      break;
    default:
      co_return MakeError(EINVAL, "unknown step={}", static_cast<std::uint32_t>(message.step));
  }
  request.Reply(fuse_reply_ioctl, 0, nullptr, 0);
  co_return Status();
}

}  // namespace stripeflow::mount
