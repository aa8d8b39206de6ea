#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <array>
#include <compare>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

// Some requests do not show what their caller asked for, so the mount reads its system call from
// /proc (journal/kernel-size.md). These functions may block, so they must not run on a shard.
namespace stripeflow::mount {

enum class CallKind : std::uint8_t {
  kWrite,          // A write or io_submit with neither of the next two flags.
  kAppend,         // pwritev2 or io_submit with RWF_APPEND.
  kNoAppend,       // pwritev2 with RWF_NOAPPEND.
  kOpaqueSubmit,   // io_submit with mixed flags, or io_uring.
  kTruncate,       // ftruncate.
  kFileOperation,  // open, access or truncate, which need no size.
  kProcessLock,    // fcntl with F_SETLK or F_SETLKW.
  kOpenFileLock,   // fcntl with F_OFD_SETLK or F_OFD_SETLKW.
  kRename,
  kNameChange,  // link, mkdir, rmdir, symlink or unlink.
  kOther,
  kRunning,     // The thread does not sleep yet, or does not wait for its request.
  kUnreadable,  // The mount has no ptrace access to the thread.
};

inline bool IsSynchronousWrite(CallKind kind) {
  return kind == CallKind::kWrite || kind == CallKind::kAppend;
}

inline bool MayBeRename(CallKind kind) {
  return kind == CallKind::kRename || kind == CallKind::kUnreadable ||
         kind == CallKind::kOpaqueSubmit;
}

// Of read, pread, their vectored forms, or a control block of io_submit.
struct ReadArguments {
  int descriptor = -1;
  off_t offset = -1;  // Negative for the file offset.
  std::vector<iovec> buffers;
};

// Of one read or write.
struct TransferArguments {
  // NOLINTNEXTLINE(modernize-use-nullptr): clang 14 misreads the generated comparison with 0.
  auto operator<=>(const TransferArguments&) const = default;

  bool is_write = false;
  int descriptor = -1;
  off_t offset = -1;       // Negative for the file offset, and for the calls that splice.
  std::uint64_t size = 0;  // 0 if it is unknown.
};

// The number, arguments and stack pointer of a system call, or zeros if they are unknown. They stay
// the same when the kernel repeats a path walk.
using CallRegisters = std::array<std::uint64_t, 8>;

struct SystemCallInfo {
  CallKind kind = CallKind::kWrite;
  bool may_move_file_offset = true;
  std::uint64_t size = 0;  // Of each write of the call, or 0 if they differ or are unknown.
  std::vector<TransferArguments> transfers;
  // io_uring_enter only tries a write, and repeats it after EAGAIN.
  bool repeats_after_eagain = false;
  bool is_io_uring_thread = false;    // A worker repeats a read after EAGAIN only once.
  bool may_read_into_kernel = false;  // execve and the like.
  std::optional<ReadArguments> read;
  std::vector<iovec> write_buffers;      // Of write, pwrite and their vectored forms.
  std::uint64_t block_list_address = 0;  // Of io_submit.
  std::uint64_t block_count = 0;
  std::uint64_t lock_address = 0;  // Of the struct flock of fcntl.
  // Of a call that opens or changes a file by its only path, or both of a rename.
  std::array<std::uint64_t, 2> path_addresses{};
  bool may_create_file = false;
  // An unlink, or a rename whose paths have one base and that has no flag but RENAME_NOREPLACE.
  bool may_remove_file = false;
  bool is_mkdir = false;
  int open_flags = 0;  // O_EXCL for RENAME_NOREPLACE.
  CallRegisters registers{};
  // Of the only path of a call that asks for its file's attributes, such as stat or open, or 0.
  std::uint64_t queried_path_address = 0;
};

// Returns the call that `thread_id` is in now.
SystemCallInfo ReadSystemCall(pid_t thread_id);
// Returns the reads of `call`. A request may belong to any of them.
std::vector<ReadArguments> ListReads(pid_t thread_id, const SystemCallInfo& call);
// Returns the iovec array at `address` in the thread's memory, or an empty one if it is unreadable.
std::vector<iovec> ReadBufferList(pid_t thread_id, std::uint64_t address, std::uint64_t count);
// These two return the path at `address` in the thread's memory, or an empty one if it is
// unreadable.
std::string ReadString(pid_t thread_id, std::uint64_t address);
std::filesystem::path ReadPath(pid_t thread_id, std::uint64_t address);
// Returns `l_whence` of a lock call, or nullopt if it is unreadable.
std::optional<int> ReadLockWhence(pid_t thread_id, const SystemCallInfo& call);

}  // namespace stripeflow::mount
