#include "fuse/data_operations.h"

#include "fuse/caller.h"
#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

bool MayBuffer(const Handle& handle, const WriteCall& call) {
  return handle.job.uses_write_behind && (call.flags & (O_APPEND | O_DSYNC | O_DIRECT)) == 0;
}

// Returns the session that holds the locks of `accessor`, or 0. Fails if they are lost.
Task<Result<SessionId>> VerifyLocks(Shard& shard, const FileNode& node, Accessor accessor) {
  const SessionId session = node.lock_holders.FindSession(accessor, shard.link().session());
  SF_CO_RETURN_IF_ERROR(co_await shard.link().VerifyLocks(session));
  co_return session;
}

// The kernel leaves this to the file system for a direct write.
Task<Status> ClearPrivilegeBits(ClusterLink& link, const Request& request, FileNode& node) {
  const auto clear_bits = [](std::uint32_t mode) {
    return mode & ~(S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0));
  };
  if (clear_bits(node.permissions().mode) == node.permissions().mode) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await link.LookUpFile(node.id));
  const SetAttributesRequest update{.file = node.id, .mode = clear_bits(info.mode)};
  const Result<FileInfo> updated = co_await node.SetAttributes(request.caller(), update);
  co_return updated.status();
}

Task<Status> WriteData(Shard& shard, const Request& request, const Handle& handle,
                       const WriteCall& call) {
  FileNode& node = *handle.node;
  SF_CO_RETURN_IF_ERROR(handle.GetBufferedWriteStatus());
  SF_CO_ASSIGN_OR_RETURN(const SessionId session, co_await VerifyLocks(shard, node, call.accessor));
  if (call.clears_privileges)
    SF_CO_RETURN_IF_ERROR(co_await ClearPrivilegeBits(shard.link(), request, node));
  if (MayBuffer(handle, call)) {
    const bool is_buffered = co_await node.write_behind.Add(call.offset, call.data, session);
    if (is_buffered) co_return Status();
  }
  co_await node.write_behind.Drain();
  if ((call.flags & O_APPEND) != 0) co_return co_await node.appender.Append(call.data, session);
  std::vector<WriteExtent> extents = {{call.offset, call.data}};
  co_return co_await shard.link().WriteUnderLocks(session, node.file, std::move(extents));
}

// Returns the part of `buffer` that was filled.
Task<Result<ByteView>> ReadData(Shard& shard, const Request& request, std::uint64_t handle_id,
                                Extent extent, std::byte* buffer) {
  FileNode& node = *shard.files().GetHandle(handle_id).node;
  // A buffered write changes no byte past its end.
  if (extent.offset < node.write_behind.GetEndOffset()) co_await node.write_behind.Drain();
  std::vector<ReadExtent> extents = {{extent.offset, {buffer, extent.size}}};
  const Result<std::uint64_t> size = co_await shard.link().engine().Read(
      node.file, std::move(extents), shard.link().GetDeadline());
  if (!size.ok()) co_return ReportIfFailed(size.status(), "read", request, node, nullptr);
  // A short read of the page cache also sets the size.
  if (*size < extent.size) node.kernel_size.RecordShortRead(extent.offset + *size);
  co_return ByteView(buffer, *size);
}

// Calls ClientEngine::Truncate or ClientEngine::Extend after the earlier writes.
template <typename Method>
Task<Status> ChangeSize(Shard& shard, FileNode& node, std::uint64_t handle_id, Method method,
                        std::uint64_t size) {
  co_await node.write_behind.Drain();
  const Accessor accessor{.handle_id = handle_id};
  SF_CO_ASSIGN_OR_RETURN(const SessionId session, co_await VerifyLocks(shard, node, accessor));
  ClusterLink& link = shard.link();
  Task<Status> change =
      (link.engine().*method)(link.FenceFile(session, node.file), size, link.GetDeadline());
  co_return ConvertFenceError(co_await change);
}

}  // namespace

Task<Status> Read(Shard& shard, Request& request, std::uint64_t handle_id, Extent extent) {
  if (extent.size > kMaxTransferSize) {
    co_return MakeError(EIO, "read size={} exceeds {}", extent.size, kMaxTransferSize);
  }
  const RequestBufferPool::Buffer buffer = shard.mount().buffers().Acquire();
  SF_CO_ASSIGN_OR_RETURN(const ByteView data,
                         co_await ReadData(shard, request, handle_id, extent, buffer.get()));
  request.ReplyBytes(data);
  co_return Status();
}

Task<Status> Copy(Shard& shard, Request& request, std::uint64_t source_handle_id, Extent source,
                  FileId target, WriteCall write) {
  source.size = std::min(source.size, kMaxTransferSize);
  write.buffer = shard.mount().buffers().Acquire();
  SF_CO_ASSIGN_OR_RETURN(
      write.data, co_await ReadData(shard, request, source_handle_id, source, write.buffer.get()));
  if (write.data.empty()) {
    request.Reply(fuse_reply_write, 0);
  } else {
    shard.mount().GetShard(target).Submit(std::move(request), Write, std::move(write));
  }
  co_return Status();
}

Task<Status> Write(Shard& shard, Request& request, WriteCall call) {
  const Handle& handle = shard.files().GetHandle(call.accessor.handle_id);
  const Status status = co_await WriteData(shard, request, handle, call);
  if (!status.ok()) co_return ReportIfFailed(status, "write", request, *handle.node, &handle);
  const std::uint64_t end_offset = call.offset + call.data.size();
  handle.node->RecordWrite(end_offset);
  co_await handle.node->kernel_size.PrepareWriteReply(end_offset, request.caller().pid);
  request.Reply(fuse_reply_write, call.data.size());
  co_return Status();
}

Task<Status> Allocate(Shard& shard, Request& request, std::uint64_t handle_id, int mode,
                      Extent extent) {
  if (mode != 0) co_return MakeError(EOPNOTSUPP, "fallocate mode={:#x} is not supported", mode);
  const Handle& handle = shard.files().GetHandle(handle_id);
  FileNode& node = *handle.node;
  node.kernel_size.RecordExtension(extent.end());
  const Status status =
      co_await ChangeSize(shard, node, handle_id, &ClientEngine::Extend, extent.end());
  if (status.ok()) node.RecordWrite(extent.end());
  co_return ReportIfFailed(status, "fallocate", request, node, &handle);
}

Task<Status> Truncate(Shard& shard, const Request& request, std::shared_ptr<FileNode> node,
                      std::uint64_t size, std::uint64_t handle_id) {
  const Status status = co_await ChangeSize(shard, *node, handle_id, &ClientEngine::Truncate, size);
  if (status.ok()) {
    node->last_known_size = size;
    // Otherwise stat would report the time of an earlier write.
    if (node->GetUnpublishedWriteTime() != 0) node->RecordWrite(size);
  }
  co_return ReportIfFailed(status, "truncate", request, *node, nullptr);
}

Status ReportIfFailed(const Status& status, std::string_view operation, const Request& request,
                      const FileNode& node, const Handle* handle) {
  if (status.ok()) return {};
  const pid_t pid = request.caller().pid;
  Status failure = status.WithContext(
      fmt::format("{} of {} (file={}) by pid={}", operation, node.name, node.id, pid));
  const std::string caller_job = ReadJobSettings(pid).job_id;
  ReportToCallerJob(pid, caller_job, failure.message());
  if (handle != nullptr && handle->job.job_id != caller_job) {
    ReportToCallerJob(pid, handle->job.job_id, failure.message());
  }
  return failure;
}

}  // namespace stripeflow::mount
