#include "fuse/operations/operation_table.h"

#include <linux/fuse.h>
#include <sys/file.h>
#include <sys/xattr.h>

#include <cstring>

#include "fuse/connection/hidden_directory.h"
#include "fuse/jobs/load_reporter.h"
#include "fuse/mount.h"
#include "fuse/operations/attribute_operations.h"
#include "fuse/operations/backing_operations.h"
#include "fuse/operations/data_operations.h"
#include "fuse/operations/directory_lock_operations.h"
#include "fuse/operations/directory_operations.h"
#include "fuse/operations/extended_attribute_operations.h"
#include "fuse/operations/handle_operations.h"
#include "fuse/operations/ioctl_operations.h"
#include "fuse/operations/lock_operations.h"
#include "fuse/operations/namespace_operations.h"
#include "fuse/operations/page_operations.h"
#include "fuse/operations/path_operations.h"
#include "fuse/operations/poll_operation.h"
#include "fuse/operations/seek_operation.h"
#include "fuse/pages/page_drops.h"
#include "fuse/pages/page_extents.h"

namespace stripeflow::mount {
namespace {

// Inode numbers are file ids. They are never reused, so the mount needs no table of them.
static_assert(FUSE_ROOT_ID == kRootDirectoryId);

Mount& GetMount(fuse_req_t raw) { return *static_cast<Mount*>(fuse_req_userdata(raw)); }

// For requests whose failure no job must hear of.
template <typename Operation, typename... Arguments>
void Submit(fuse_req_t raw, FileId id, Operation operation, Arguments... arguments) {
  GetMount(raw).loads().Record(*fuse_req_ctx(raw), {.request_count = 1});
  GetMount(raw).GetShard(id).Submit(Request(raw), operation, std::move(arguments)...);
}

template <typename Operation, typename... Arguments>
void SubmitIo(fuse_req_t raw, IoCall call, Operation operation, Arguments... arguments) {
  GetMount(raw).loads().Record(*fuse_req_ctx(raw), {.request_count = 1});
  GetMount(raw).GetShard(call.file).Submit(Request(raw, call), operation, std::move(arguments)...);
}

template <typename Operation, typename... Arguments>
void SubmitToNamespaceShard(fuse_req_t raw, IoCall call, Operation operation,
                            Arguments... arguments) {
  GetMount(raw).loads().Record(*fuse_req_ctx(raw), {.request_count = 1});
  GetMount(raw).GetNamespaceShard().Submit(Request(raw, call), operation, std::move(arguments)...);
}

// For a call with a name, `id` is its directory.
IoCall MakeMetadataCall(const char* name, FileId id) {
  return {.name = name, .file = id, .kind = IoCallKind::kMetadata};
}

bool IsFromMountThread(fuse_req_t raw) { return IsMountThread(fuse_req_ctx(raw)->pid); }

Extent MakeExtent(off_t offset, std::uint64_t size) {
  return {static_cast<std::uint64_t>(offset), size};
}

// libfuse does not pass this flag on, but `data` directly follows the kernel's header.
bool MustClearPrivileges(const char* data) {
  fuse_write_in header{};
  std::memcpy(&header, data - sizeof(header), sizeof(header));
  return (header.write_flags & FUSE_WRITE_KILL_PRIV) != 0;
}

void AddAttributeOperations(fuse_lowlevel_ops& table) {
  table.lookup = [](fuse_req_t raw, fuse_ino_t parent, const char* name) {
    if (parent == kHiddenDirectoryId && IsFromMountThread(raw)) {
      const FileId id = std::strtoull(name, nullptr, 10);
      Submit(raw, id, LookUpHiddenFile, id);
    } else if (name == GetHiddenDirectoryName() && IsFromMountThread(raw)) {
      SubmitToNamespaceShard(raw, MakeMetadataCall("lookup", parent), LookUpHiddenDirectory);
    } else {
      IdentifyCaller(GetMount(raw).GetNamespaceShard(), *fuse_req_ctx(raw));
      SubmitToNamespaceShard(raw, MakeMetadataCall("lookup", parent), LookUpPath,
                             PathReference{parent, name});
    }
  };
  table.getattr = [](fuse_req_t raw, fuse_ino_t id, fuse_file_info* file) {
    if (id == kRootDirectoryId && GetMount(raw).is_starting()) {
      SubmitToNamespaceShard(raw, MakeMetadataCall("stat", id), GetRootAttributesAtStart);
    } else if (id != kHiddenDirectoryId && !IsFromMountThread(raw)) {
      // The kernel names the descriptor for SEEK_END, but not for fstat.
      const IoCall call =
          file != nullptr ? IoCall{"lseek", id, file->fh} : MakeMetadataCall("stat", id);
      if (id == kRootDirectoryId || GetMount(raw).kernel_directories().Contains(id)) {
        SubmitToNamespaceShard(raw, call, GetPathAttributes, id, file != nullptr);
      } else {
        SubmitIo(raw, call, GetPathAttributes, id, file != nullptr);
      }
    } else if (id == kRootDirectoryId || GetMount(raw).kernel_directories().Contains(id)) {
      Submit(raw, id, GetAttributes, id, /*is_for_seek=*/false);
    } else {
      Submit(raw, id, GetHiddenAttributes, id);
    }
  };
  table.setattr = [](fuse_req_t raw, fuse_ino_t id, struct stat* attributes, int fields,
                     fuse_file_info* file) {
    const std::uint64_t handle_id = file != nullptr ? file->fh : 0;
    if (IsFromMountThread(raw)) {
      Submit(raw, id, FinishBarrier, id);
    } else if ((fields & FUSE_SET_ATTR_SIZE) != 0) {
      SubmitIo(raw, {"truncate", id, handle_id}, SetPathAttributes, id, *attributes, fields,
               handle_id);
    } else {
      SubmitIo(raw, MakeMetadataCall("setattr", id), SetPathAttributes, id, *attributes, fields,
               handle_id);
    }
  };
  table.statfs = [](fuse_req_t raw, fuse_ino_t /*id*/) {
    Submit(raw, kRootDirectoryId, GetFileSystemStatus);
  };
}

void AddExtendedAttributeOperations(fuse_lowlevel_ops& table) {
  table.getxattr = [](fuse_req_t raw, fuse_ino_t id, const char* name, size_t size) {
    if (TryGetExtendedAttribute(GetMount(raw), raw, id, name, size)) return;
    SubmitIo(raw, MakeMetadataCall("getxattr", id), GetExtendedAttribute, id, std::string(name),
             size);
  };
  table.listxattr = [](fuse_req_t raw, fuse_ino_t id, size_t size) {
    SubmitIo(raw, MakeMetadataCall("listxattr", id), ListExtendedAttributes, id, size);
  };
  table.setxattr = [](fuse_req_t raw, fuse_ino_t id, const char* name, const char* value,
                      size_t size, int flags) {
    SubmitIo(raw, MakeMetadataCall("setxattr", id), SetExtendedAttribute,
             SetExtendedAttributeRequest{.file = id,
                                         .name = name,
                                         .value = std::string(value, size),
                                         .must_create = (flags & XATTR_CREATE) != 0,
                                         .must_replace = (flags & XATTR_REPLACE) != 0});
  };
  table.removexattr = [](fuse_req_t raw, fuse_ino_t id, const char* name) {
    SubmitIo(raw, MakeMetadataCall("removexattr", id), SetExtendedAttribute,
             SetExtendedAttributeRequest{.file = id, .name = name});
  };
}

void AddNamespaceOperations(fuse_lowlevel_ops& table) {
  table.mknod = [](fuse_req_t raw, fuse_ino_t parent, const char* name, mode_t mode, dev_t) {
    SubmitToNamespaceShard(raw, MakeMetadataCall("mknod", parent), MakeNode,
                           PathReference{parent, name}, mode, std::string());
  };
  table.mkdir = [](fuse_req_t raw, fuse_ino_t parent, const char* name, mode_t mode) {
    SubmitToNamespaceShard(raw, MakeMetadataCall("mkdir", parent), MakeNode,
                           PathReference{parent, name}, S_IFDIR | mode, std::string());
  };
  table.symlink = [](fuse_req_t raw, const char* target, fuse_ino_t parent, const char* name) {
    SubmitToNamespaceShard(raw, MakeMetadataCall("symlink", parent), MakeNode,
                           PathReference{parent, name}, S_IFLNK | ACCESSPERMS, std::string(target));
  };
  table.link = [](fuse_req_t raw, fuse_ino_t id, fuse_ino_t parent, const char* name) {
    SubmitIo(raw, MakeMetadataCall("link", id), Link, id, PathReference{parent, name});
  };
  table.readlink = [](fuse_req_t raw, fuse_ino_t id) {
    SubmitIo(raw, MakeMetadataCall("readlink", id), ReadPathSymlink, id);
  };
  table.unlink = [](fuse_req_t raw, fuse_ino_t parent, const char* name) {
    SubmitToNamespaceShard(raw, MakeMetadataCall("unlink", parent), Unlink,
                           PathReference{parent, name});
  };
  table.rmdir = [](fuse_req_t raw, fuse_ino_t parent, const char* name) {
    SubmitToNamespaceShard(raw, MakeMetadataCall("rmdir", parent), RemoveDirectory,
                           PathReference{parent, name});
  };
  table.forget = [](fuse_req_t raw, fuse_ino_t id, std::uint64_t lookup_count) {
    GetMount(raw).kernel_directories().Forget(id, lookup_count);
    fuse_reply_none(raw);
  };
  table.rename = [](fuse_req_t raw, fuse_ino_t parent, const char* name, fuse_ino_t new_parent,
                    const char* new_name, unsigned flags) {
    SubmitToNamespaceShard(raw, MakeMetadataCall("rename", parent), Rename,
                           PathReference{parent, name}, PathReference{new_parent, new_name}, flags);
  };
}

void AddDirectoryOperations(fuse_lowlevel_ops& table) {
  table.opendir = [](fuse_req_t raw, fuse_ino_t /*id*/, fuse_file_info* file) {
    DirectoryCursorTable& cursors = GetMount(raw).cursors();
    DirectoryCursor* const cursor = cursors.OpenCursor();
    file->fh = reinterpret_cast<std::uintptr_t>(cursor);
    if (fuse_reply_open(raw, file) != 0) cursors.ReleaseCursor(cursor);
  };
  table.readdir = [](fuse_req_t raw, fuse_ino_t id, size_t size, off_t offset,
                     fuse_file_info* file) {
    SubmitToNamespaceShard(raw, MakeMetadataCall("readdir", id), ReadDirectory, id,
                           reinterpret_cast<DirectoryCursor*>(file->fh), offset, size);
  };
  table.releasedir = [](fuse_req_t raw, fuse_ino_t id, fuse_file_info* file) {
    ReleaseDirectoryLock(GetMount(raw), id, file->fh);
    GetMount(raw).cursors().ReleaseCursor(reinterpret_cast<DirectoryCursor*>(file->fh));
    fuse_reply_err(raw, 0);
  };
}

void AddHandleOperations(fuse_lowlevel_ops& table) {
  table.open = [](fuse_req_t raw, fuse_ino_t id, fuse_file_info* file) {
    SubmitIo(raw, MakeMetadataCall("open", id), OpenPath, id, file->flags);
  };
  table.create = [](fuse_req_t raw, fuse_ino_t parent, const char* name, mode_t mode,
                    fuse_file_info* file) {
    SubmitToNamespaceShard(raw, MakeMetadataCall("create", parent), CreatePath,
                           PathReference{parent, name}, mode, file->flags);
  };
  table.flush = [](fuse_req_t raw, fuse_ino_t id, fuse_file_info* file) {
    SubmitIo(raw, {"close", id, file->fh, IoCallKind::kClose}, Flush,
             Accessor{file->fh, file->lock_owner});
  };
  table.fsync = [](fuse_req_t raw, fuse_ino_t id, int /*is_data_only*/, fuse_file_info* file) {
    SubmitIo(raw, {"fsync", id, file->fh}, SynchronizeWithStores, file->fh);
  };
  table.release = [](fuse_req_t raw, fuse_ino_t id, fuse_file_info* file) {
    GetMount(raw).rings().RecordRelease(id, file->fh);
    Submit(raw, id, Release, file->fh);
  };
  table.ioctl = ServeIoctl;
}

// A shard locks such pages in KernelInode::RaiseInflatedSize, so they must not wait for it.
bool HasInflatedPages(Extent extent) {
  return IsInflatedOffset(extent.offset) || IsInflatedOffset(extent.end());
}

std::shared_ptr<RingOffsetGuard> GetRingGuard(fuse_req_t raw, FileId id,
                                              const fuse_file_info& file) {
  return GetMount(raw).rings().GetTransferGuard(id, file.fh, file.flags, fuse_req_ctx(raw)->pid);
}

// A failed read-ahead fails no call. If a call needs one of its pages, the kernel reads that page
// again by itself.
IoCallKind ClassifyPageRead(std::size_t size) {
  return size > kPageSize ? IoCallKind::kReadAhead : IoCallKind::kData;
}

void ServeRead(fuse_req_t raw, fuse_ino_t id, size_t size, off_t offset, fuse_file_info* file) {
  const ReadCall call{id,
                      {file->fh, file->lock_owner},
                      MakeExtent(offset, size),
                      file->flags,
                      GetRingGuard(raw, id, *file)};
  if (!call.fills_page_cache() && !call.ring_guard) {
    if (const auto data = GetMount(raw).leased_blocks().Find(id, file->fh, call.extent)) {
      const auto reply = [&] {
        GetMount(raw).loads().Record(*fuse_req_ctx(raw), {.read_byte_count = size});
        Request(raw).Reply(fuse_reply_iov, data->buffers.data(),
                           static_cast<int>(data->buffers.size()));
      };
      if (!GetMount(raw).mapping_registry().HasOtherMount() &&
          ReplyUnlessPagesDropped(fuse_req_ctx(raw)->pid, reply)) {
        return;
      }
    }
  } else if (call.fills_page_cache() && HasInflatedPages(call.extent)) {
    fuse_reply_err(raw, EIO);
    return;
  }
  const IoCallKind kind = call.fills_page_cache() ? ClassifyPageRead(size) : IoCallKind::kData;
  SubmitIo(raw, {"read", id, file->fh, kind, offset}, Read, call);
}

template <Shard::Operation<WriteCall> WriteBack>
void ServeWrite(fuse_req_t raw, fuse_ino_t id, const char* data, size_t size, off_t offset,
                fuse_file_info* file) {
  std::shared_ptr<ThreadWrites> thread;
  if (const pid_t thread_id = fuse_req_ctx(raw)->pid; thread_id != 0 && file->writepage == 0) {
    thread = GetMount(raw).staged_writes().RecordRequest(thread_id);
    if (StagedWriteTable::MatchRequest(*thread, file->fh, offset, AsBytes({data, size}))) {
      thread.reset();
      fuse_reply_write(raw, size);
      return;
    }
  }
  const IoCall call = file->writepage != 0
                          ? IoCall{"write-back", id, file->fh, IoCallKind::kWriteBack}
                          : IoCall{"write", id, file->fh, IoCallKind::kData, offset};
  SubmitIo(raw, call, file->writepage != 0 ? WriteBack : Write,
           WriteCall{.accessor = {file->fh, file->lock_owner},
                     .kernel_offset = static_cast<std::uint64_t>(offset),
                     .data = AsBytes({data, size}),
                     .flags = file->flags,
                     .clears_privileges = MustClearPrivileges(data),
                     .ring_guard = GetRingGuard(raw, id, *file),
                     .buffer = RequestReader::TakeCurrentBuffer(),
                     .thread = std::move(thread)});
}

void AddDataOperations(fuse_lowlevel_ops& table) {
  table.poll = ServePoll;
  table.read = ServeRead;
  table.write = ServeWrite<WritePages>;
  table.copy_file_range = [](fuse_req_t raw, fuse_ino_t source, off_t source_offset,
                             fuse_file_info* source_file, fuse_ino_t target, off_t target_offset,
                             fuse_file_info* target_file, size_t size, int /*flags*/) {
    SubmitIo(raw, {"copy", source, source_file->fh}, Copy, source_file->fh,
             MakeExtent(source_offset, size), target,
             WriteCall{.accessor = {target_file->fh},
                       .kernel_offset = static_cast<std::uint64_t>(target_offset),
                       .is_copy = true});
  };
  table.lseek = [](fuse_req_t raw, fuse_ino_t id, off_t offset, int whence, fuse_file_info* file) {
    SubmitIo(raw, {"lseek", id, file->fh}, SeekDataOrHole, file->fh, offset, whence);
  };
  table.fallocate = [](fuse_req_t raw, fuse_ino_t id, int mode, off_t offset, off_t size,
                       fuse_file_info* file) {
    SubmitIo(raw, {"fallocate", id, file->fh}, Allocate, file->fh, mode, MakeExtent(offset, size));
  };
}

void AddLockOperations(fuse_lowlevel_ops& table) {
  table.getlk = [](fuse_req_t raw, fuse_ino_t id, fuse_file_info* file, struct flock* range) {
    SubmitIo(raw, {"lock", id, file->fh, IoCallKind::kLock}, TestLock, id,
             ConvertFcntlLock(*range, file->lock_owner));
  };
  table.setlk = [](fuse_req_t raw, fuse_ino_t id, fuse_file_info* file, struct flock* range,
                   int waits) {
    SubmitIo(raw, {"lock", id, file->fh, IoCallKind::kLock}, SetLock, file->fh,
             ConvertFcntlLock(*range, file->lock_owner), waits != 0);
  };
  table.flock = [](fuse_req_t raw, fuse_ino_t id, fuse_file_info* file, int operation) {
    SubmitIo(raw, {"lock", id, file->fh, IoCallKind::kLock}, SetLock, file->fh,
             ConvertFlockOperation(operation, file->lock_owner), (operation & LOCK_NB) == 0);
  };
}

}  // namespace

fuse_lowlevel_ops MakeOperationTable() {
  fuse_lowlevel_ops table{};
  AddAttributeOperations(table);
  AddExtendedAttributeOperations(table);
  AddNamespaceOperations(table);
  AddDirectoryOperations(table);
  AddHandleOperations(table);
  AddDataOperations(table);
  AddLockOperations(table);
  return table;
}

fuse_lowlevel_ops MakeBackingOperationTable() {
  fuse_lowlevel_ops table{};
  table.lookup = [](fuse_req_t raw, fuse_ino_t /*parent*/, const char* name) {
    LookUpBackingFile(Request(raw), std::strtoull(name, nullptr, 10));
  };
  table.getattr = [](fuse_req_t raw, fuse_ino_t id, fuse_file_info* /*file*/) {
    Submit(raw, id, GetBackingAttributes, id);
  };
  table.open = [](fuse_req_t raw, fuse_ino_t id, fuse_file_info* file) {
    if (!IsFromMountThread(raw))
      return GetMount(raw).GetShard(id).Submit(Request(raw), OpenBackingFile, id);
    // The functions of KernelInode need no handle.
    const std::uint32_t direct_flag = (file->flags & kCachedOpenFlag) != 0 ? 0 : FOPEN_DIRECT_IO;
    const fuse_open_out reply{.open_flags = direct_flag | FOPEN_KEEP_CACHE | FOPEN_NOFLUSH};
    Request(raw).ReplyBytes(std::as_bytes(std::span(&reply, 1)));
  };
  table.read = [](fuse_req_t raw, fuse_ino_t id, size_t size, off_t offset, fuse_file_info* file) {
    const Extent extent = MakeExtent(offset, size);
    if (file->fh == 0 || HasInflatedPages(extent)) return Request(raw).ReplyStatus(EIO);
    SubmitIo(raw, {"read", id, file->fh, ClassifyPageRead(size)}, ReadBackingPages, file->fh,
             extent);
  };
  table.write = ServeWrite<WriteBackingPages>;
  table.fsync = [](fuse_req_t raw, fuse_ino_t id, int /*is_data_only*/, fuse_file_info* file) {
    if (file->fh == 0) return Request(raw).ReplyStatus(0);
    SubmitIo(raw, {"fsync", id, file->fh}, SynchronizeBackingFile, file->fh);
  };
  table.release = [](fuse_req_t raw, fuse_ino_t id, fuse_file_info* file) {
    if (file->fh == 0) return Request(raw).ReplyStatus(0);
    GetMount(raw).GetShard(id).Submit(Request(raw), Release, file->fh);
  };
  return table;
}

}  // namespace stripeflow::mount
