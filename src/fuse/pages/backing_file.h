#pragma once

#include <map>

#include "fuse/connection/backing_connection.h"
#include "fuse/inodes/kernel_size.h"

namespace stripeflow::mount {

// The kernel's second inode of an open file, on the BackingConnection. With FOPEN_PASSTHROUGH, mmap
// maps this *backing* inode, and all other calls use the *front* inode. A shared mapping of that
// one could deadlock with a parallel write (journal/bugs/mmap-during-write-deadlocks.md).
//
// The kernel does not relate the two, so this class does for the calls on the front inode what the
// kernel does for the mappings of a single one. It does nothing without a BackingConnection.
class BackingFile {
 public:
  // See KernelSize for the parameters.
  BackingFile(const KernelAccess& front, FileId file, const std::uint64_t& file_size);

  bool is_attached() const { return id_ != nullptr; }
  std::uint32_t id() const { return *id_; }
  // Await it before the reply to an open. Call Detach at the last close.
  // `id`, unless null, is from BackingConnection::RegisterFile for a new file.
  Task<Status> Attach(BackingId id = nullptr);
  void Detach();

  // After that reply, its thread opens the backing inode, with a request that names no handle.
  Task<> ExpectOpen(pid_t thread_id, std::uint64_t handle_id);
  // Returns the handle for such a request, or 0.
  std::uint64_t FindExpectedOpen(pid_t thread_id) const;
  void RemoveExpectedOpen(std::uint64_t handle_id);

  // Whether a mapping has read a page since Attach.
  bool is_mapped() const { return is_mapped_; }
  void RecordPageRead();
  // Otherwise the inode is inflated and has no pages, so no change of the file concerns it.
  bool NeedsSizeUpdates() const;
  KernelSize& kernel_size() { return kernel_size_; }
  bool MayEndEarly() const { return is_attached() && !kernel_size_.is_inflated(); }
  Task<> RaiseSize();
  Task<> CorrectSize();
  // Await it before the reply to a truncate, once `file_size` includes that.
  Task<> Truncate(std::uint64_t size);

  // Writes back the stores to `extent`, or all stores for a size of 0, and keeps their pages. It
  // blocks a thread of `executor`, or of the shard's main one if that is null.
  Task<> WriteBack(Extent extent, Executor* executor = nullptr);
  KernelPages& pages() { return pages_; }
  KernelInode GetInode() const { return {access_.connection, file_}; }
  // `handler` is awaited after each call that may have raised the inode's size.
  void SetExtensionHandler(Function<Task<>()> handler) { extension_handler_ = std::move(handler); }

 private:
  KernelAccess front_;
  KernelAccess access_;
  FileId file_;
  const std::uint64_t& file_size_;
  KernelPages pages_;
  KernelSize kernel_size_;
  BackingId id_;
  bool is_mapped_ = false;
  std::map<pid_t, std::uint64_t> expected_opens_;  // The handles, by thread.
  Function<Task<>()> extension_handler_;
  Semaphore attach_mutex_;
  Condition state_changed_;
};

}  // namespace stripeflow::mount
