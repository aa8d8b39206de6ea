#include "client/engine.h"

#include <set>

#include "base/scope_exit.h"
#include "client/cache/read_ahead.h"
#include "client/connections/server_request.h"
#include "client/extent_list.h"
#include "client/file_queries.h"
#include "client/read/read_call.h"
#include "client/size/file_size.h"
#include "client/size/size_watcher.h"
#include "client/write/append_call.h"
#include "client/write/change_fence.h"
#include "client/write/mode_change.h"
#include "client/write/write_call.h"
#include "protocol/buffered_write_messages.h"

namespace stripeflow {

using client::Call;
using client::EngineContext;
using client::EngineFile;

namespace {

Status ValidateLayout(const Layout& layout) {
  const std::size_t server_count = layout.servers.size();
  const std::size_t min_server_count = layout.redundancy == Redundancy::kParity ? 2 : 1;
  const std::set<ServerId> distinct_servers(layout.servers.begin(), layout.servers.end());
  if (layout.stripe_size == 0 || layout.stripe_count == 0 || layout.stripe_count > server_count ||
      server_count < min_server_count || server_count > kMaxServerSetSize ||
      distinct_servers.size() != server_count || layout.redundancy > Redundancy::kParity) {
    return MakeError(EINVAL,
                     "layout with stripe_size={}, stripe_count={} and {} servers is invalid",
                     layout.stripe_size, layout.stripe_count, server_count);
  }
  return {};
}

// Has room for all slices in flight of one call to 64 servers.
std::size_t GetStagingLimit(const EngineOptions& options) {
  return options.max_slice_count * options.slice_size_per_server * 64;
}

template <typename T>
Task<T> RunAndWaitForWatchers(Call& call, Task<T> change) {
  T result = co_await change;
  if (result.ok())
    co_await call.engine().notice_waiter.WaitForWatchers(call.file(), &call.notifying_servers());
  co_return result;
}

}  // namespace

ClientEngine::ClientEngine(EventLoop& loop, Network& network, MetaClient& meta,
                           const Credentials& credentials, const EngineOptions& options,
                           ParallelExecutor* executor)
    : context_(new EngineContext{
          .meta = meta,
          .servers = client::ServerPool(loop, network, meta, credentials, options, executor),
          .write_order = client::WriteOrder(loop),
          .write_batcher = client::WriteBatcher(loop),
          .blocks = client::BlockPool(loop),
          .write_staging = client::StagingLimiter(loop, GetStagingLimit(options)),
          .read_staging = client::StagingLimiter(loop, GetStagingLimit(options))}),
      read_ahead_(std::make_unique<client::ReadAhead>(*context_)),
      size_watcher_(std::make_unique<client::SizeWatcher>()) {
  SF_CHECK(options.max_slice_count > 0);
}

ClientEngine::~ClientEngine() = default;

Result<EngineFilePtr> ClientEngine::OpenFile(FileHandle handle) {
  SF_RETURN_IF_ERROR(ValidateLayout(handle.layout));
  return std::make_shared<EngineFile>(EngineFile{.handle = std::move(handle)});
}

EngineFilePtr ClientEngine::AddFence(const EngineFilePtr& file, std::function<bool()> fence) {
  return std::make_shared<EngineFile>(EngineFile{.handle = file->handle,
                                                 .fence = std::move(fence),
                                                 .mode_tracker = file->mode_tracker,
                                                 .clock = file->clock});
}

Task<Status> ClientEngine::Write(EngineFilePtr file, std::vector<WriteExtent> extents,
                                 TimePoint deadline, BufferAccess access,
                                 TimePoint* progress_time) {
  read_ahead_->PrepareChange(file->handle.id);
  Call call(*context_, std::move(file), "write", deadline, progress_time);
  const Extent span = client::GetWriteSpan(extents);
  Task<Status> write = RunAndWaitForWatchers(call, RunWrite(call, std::move(extents), access));
  co_return co_await call.Run(ReportFailure(call.file(), span, std::move(write)));
}

Task<Status> ClientEngine::ReportFailure(FileId file, Extent extent, Task<Status> write) {
  bool has_succeeded = false;
  const ScopeExit report([&] {
    if (!has_succeeded && failed_write_handler_) failed_write_handler_(file, extent);
  });
  Status status = co_await write;
  has_succeeded = status.ok();
  co_return status;
}

Task<Status> ClientEngine::WriteBack(EngineFilePtr file, std::vector<WriteExtent> extents,
                                     const WriteVersions* versions, TimePoint deadline,
                                     TimePoint* progress_time) {
  read_ahead_->PrepareChange(file->handle.id);
  Call call(*context_, std::move(file), "write", deadline, progress_time);
  if (versions == nullptr) co_return co_await call.Run(RunPageWrite(call, std::move(extents)));
  const Extent span = client::GetWriteSpan(extents);
  Task<Status> write =
      ReportFailure(call.file(), span, RunBufferedWrite(call, std::move(extents), *versions));
  co_return co_await call.Run(
      call.RunWithinVersionLifetime(std::move(write), versions->start_time));
}

Task<Result<WriteVersions>> ClientEngine::FetchWriteVersions(EngineFilePtr file, Extent extent,
                                                             TimePoint deadline) {
  Call call(*context_, std::move(file), "write", deadline);
  co_return co_await call.Run(RunFetchWriteVersions(call, extent));
}

Task<Status> ClientEngine::ReleaseWriteVersion(EngineFilePtr file, ServerId home, Version version,
                                               TimePoint deadline) {
  Call call(*context_, std::move(file), "write", deadline);
  const ReleaseBufferedVersionRequest request{call.file(), version};
  const Result<EmptyReply> reply = co_await call.Run(CallServer(call, home, "release", request));
  co_return reply.status();
}

Task<> ClientEngine::WaitForWatchers(FileId file) {
  return context_->notice_waiter.WaitForWatchers(file);
}

Task<Result<AppendPosition>> ClientEngine::GetEndPosition(EngineFilePtr file, TimePoint deadline) {
  Call call(*context_, std::move(file), "size query", deadline);
  co_return co_await call.Run(RunGetEndPosition(call));
}

Task<Result<AppendOutcome>> ClientEngine::TryAppend(EngineFilePtr file, AppendPosition position,
                                                    ByteView data, Function<Status()> check_locks,
                                                    TimePoint deadline) {
  read_ahead_->PrepareChange(file->handle.id);
  Call call(*context_, std::move(file), "append", deadline);
  Task<Result<AppendOutcome>> append = RunAppend(call, position, data, std::move(check_locks));
  if (!position.replaced_data.empty()) co_return co_await call.Run(std::move(append));
  co_return co_await call.Run(RunAndWaitForWatchers(call, std::move(append)));
}

Task<Result<std::uint64_t>> ClientEngine::Read(EngineFilePtr file, std::vector<ReadExtent> extents,
                                               TimePoint deadline, BufferAccess access,
                                               TimePoint* progress_time) {
  if (extents.size() == 1) {
    const bool is_filled = co_await read_ahead_->Read(file, extents[0], deadline);
    if (is_filled) co_return extents[0].data.size();
  }
  Call call(*context_, std::move(file), "read", deadline, progress_time);
  co_return co_await call.Run(RunRead(call, std::move(extents), access));
}

std::optional<LeasedBytes> ClientEngine::GetLeasedBytes(const EngineFilePtr& file,
                                                        std::uint64_t offset) const {
  return read_ahead_->GetLeasedBytes(file->handle.id, offset);
}

std::optional<LeasedBytes> ClientEngine::ReadLeasedBytes(const EngineFilePtr& file, Extent extent) {
  return read_ahead_->ReadLeasedBytes(file, extent);
}

Task<Result<std::uint64_t>> ClientEngine::GetSize(EngineFilePtr file, TimePoint deadline) {
  Call call(*context_, std::move(file), "size query", deadline);
  co_return co_await call.Run(RunGetSize(call));
}

Task<Result<LeasedSize>> ClientEngine::LeaseSize(EngineFilePtr file, TimePoint deadline) {
  Call call(*context_, std::move(file), "size query", deadline);
  co_return co_await call.Run(RunLeaseSize(call));
}

Task<> ClientEngine::LoadWriteTime(EngineFilePtr file) {
  const TimePoint deadline = context_->meta.loop().Now() + client::kTimeQueryTimeout;
  std::ignore = co_await GetSize(std::move(file), deadline);
}

Task<> ClientEngine::RequestWriteBack(EngineFilePtr file) {
  return client::AnnounceAttributeChange(*context_, std::move(file), kWriteBackOnlySize);
}

Task<> ClientEngine::AnnounceOwner(FileInfo info) {
  if (info.type != FileType::kRegular) co_return;
  const Result<EngineFilePtr> file = OpenFile({info.id, info.layout});
  if (file.ok()) co_await client::AnnounceAttributeChange(*context_, *file, kOwnerChangeSize);
}

std::int64_t ClientEngine::IssueFileTime(const EngineFilePtr& file) const {
  return file->clock->IssueTime(context_->meta.clock(), context_->meta.loop().Now());
}

Task<Result<std::uint64_t>> ClientEngine::WatchSize(EngineFilePtr file, TimePoint deadline,
                                                    bool requests_lease) {
  Call call(*context_, std::move(file), "size query", deadline);
  co_return co_await call.Run(size_watcher_->RunWatchSize(call, requests_lease));
}

void ClientEngine::RenewSizeWatch(const EngineFilePtr& file, ServerId server) {
  size_watcher_->SendSizeWatch(context_->servers.GetLink(server), *file);
}

Task<Status> ClientEngine::WatchPages(EngineFilePtr file, std::vector<ServerId> servers,
                                      Duration page_age, TimePoint deadline) {
  Call call(*context_, std::move(file), "page watch", deadline);
  co_return co_await call.Run(size_watcher_->RunWatchPages(call, std::move(servers), page_age));
}

Task<Result<FenceResult>> ClientEngine::FenceChanges(EngineFilePtr file,
                                                     std::vector<ServerId> homes,
                                                     TimePoint deadline) {
  Call call(*context_, std::move(file), "fence", deadline);
  const Revision revision = call.known_size().truncate_revision;
  Result<FenceResult> result = co_await call.Run(RunFenceChanges(call, std::move(homes)));
  if (call.known_size().truncate_revision != revision) read_ahead_->PrepareChange(call.file());
  co_return result;
}

void ClientEngine::SetSizeChangeHandler(SizeChangeHandler handler) {
  size_watcher_->SetHandler(std::move(handler));
}

Task<Status> ClientEngine::Truncate(EngineFilePtr file, std::uint64_t size, TimePoint deadline,
                                    std::uint32_t uid) {
  read_ahead_->PrepareChange(file->handle.id);
  Call call(*context_, std::move(file), "truncate", deadline);
  co_return co_await call.Run(RunTruncate(call, size, uid));
}

Task<Status> ClientEngine::Extend(EngineFilePtr file, std::uint64_t size, TimePoint deadline) {
  Call call(*context_, std::move(file), "extension", deadline);
  co_return co_await call.Run(RunAndWaitForWatchers(call, RunExtend(call, size)));
}

Task<Status> ClientEngine::AnnounceMode(FileInfo info, TimePoint deadline) {
  if (info.type != FileType::kRegular || client::GetPrivilegeBits(info.mode) == 0)
    co_return Status();
  SF_CO_ASSIGN_OR_RETURN(EngineFilePtr file, OpenFile({info.id, info.layout}));
  Call call(*context_, std::move(file), "change of mode", deadline);
  co_return co_await call.Run(RunAnnounceMode(call));
}

Task<Result<std::optional<std::uint64_t>>> ClientEngine::Seek(EngineFilePtr file, SeekQuery query,
                                                              TimePoint deadline) {
  Call call(*context_, std::move(file), "seek", deadline);
  co_return co_await call.Run(RunSeek(call, query));
}

Task<Result<std::vector<FileChange>>> ClientEngine::GetChanges(EngineFilePtr file, ServerId server,
                                                               std::vector<FileId> files,
                                                               TimePoint deadline) {
  Call call(*context_, std::move(file), "change query", deadline);
  co_return co_await call.Run(RunGetChanges(call, server, std::move(files)));
}

const ClientStatistics& ClientEngine::statistics() const { return context_->statistics; }

std::size_t ClientEngine::GetStagedSize() const { return context_->blocks.used_size(); }

}  // namespace stripeflow
