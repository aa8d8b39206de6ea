#include "fuse/callers/call_kind.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <vector>

#include "base/file_descriptor.h"

namespace stripeflow::mount {
namespace {

constexpr std::uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND of Linux 6.9.

// The line in /proc/PID/syscall.
struct SystemCall {
  std::uint64_t number = 0;
  std::array<std::uint64_t, 6> arguments{};
  std::uint64_t stack_pointer = 0;
};

SystemCall ParseSystemCall(char* text) {
  const auto take_number = [&] { return std::strtoull(text, &text, 0); };
  SystemCall call{.number = take_number()};
  std::ranges::generate(call.arguments, take_number);
  call.stack_pointer = take_number();
  return call;
}

template <typename T>
bool ReadMemory(pid_t thread_id, const std::vector<iovec>& sources, std::vector<T>& values) {
  const iovec target{values.data(), values.size() * sizeof(T)};
  return ::process_vm_readv(thread_id, &target, 1, sources.data(), sources.size(), 0) ==
         static_cast<ssize_t>(target.iov_len);
}

// Of an io_submit call. The result is empty if they are unreadable.
std::vector<iocb> ReadControlBlocks(pid_t thread_id, const SystemCall& call) {
  const std::uint64_t block_count = call.arguments[1];
  if (block_count > UIO_MAXIOV) return {};
  std::vector<void*> addresses(block_count);
  // NOLINTNEXTLINE(performance-no-int-to-ptr): it is an address in the caller's process.
  const iovec list{reinterpret_cast<void*>(call.arguments[2]), block_count * sizeof(void*)};
  if (!ReadMemory(thread_id, {list}, addresses)) return {};
  std::vector<iovec> sources;
  sources.reserve(block_count);
  for (void* address : addresses) sources.push_back({address, sizeof(iocb)});
  std::vector<iocb> blocks(block_count);
  if (!ReadMemory(thread_id, sources, blocks)) blocks.clear();
  return blocks;
}

// The request may belong to any of `blocks`.
CallKind ClassifySubmission(const std::vector<iocb>& blocks) {
  const auto is_append = [](const iocb& block) { return (block.aio_rw_flags & RWF_APPEND) != 0; };
  if (blocks.empty()) return CallKind::kOpaqueSubmit;
  if (std::ranges::none_of(blocks, is_append)) return CallKind::kWrite;
  return std::ranges::all_of(blocks, is_append) ? CallKind::kAppend : CallKind::kOpaqueSubmit;
}

// Returns the iovec array of `call`, which is empty if it is unreadable.
std::vector<iovec> ReadVector(pid_t thread_id, const SystemCall& call) {
  std::vector<iovec> buffers(std::min<std::uint64_t>(call.arguments[2], UIO_MAXIOV));
  // NOLINTNEXTLINE(performance-no-int-to-ptr): it is an address in the caller's process.
  const iovec list{reinterpret_cast<void*>(call.arguments[1]), buffers.size() * sizeof(iovec)};
  if (!ReadMemory(thread_id, {list}, buffers)) buffers.clear();
  return buffers;
}

std::uint64_t SumSizes(const std::vector<iovec>& buffers) {
  std::uint64_t size = 0;
  for (const iovec& buffer : buffers) size += buffer.iov_len;
  return size;
}

bool IsOneOf(const SystemCall& call, std::initializer_list<std::uint64_t> numbers) {
  return std::ranges::count(numbers, call.number) != 0;
}

// These two are for read, write, and their positional and vectored forms.
std::vector<iovec> ParseBuffers(pid_t thread_id, const SystemCall& call) {
  if (!IsOneOf(call, {SYS_read, SYS_pread64, SYS_write, SYS_pwrite64}))
    return ReadVector(thread_id, call);
  // NOLINTNEXTLINE(performance-no-int-to-ptr): it is an address in the caller's process.
  return {{reinterpret_cast<void*>(call.arguments[1]), call.arguments[2]}};
}

TransferArguments ParseTransfer(const SystemCall& call, const std::vector<iovec>& buffers) {
  const bool uses_file_offset = IsOneOf(call, {SYS_read, SYS_readv, SYS_write, SYS_writev});
  return {
      .is_write = IsOneOf(call, {SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev, SYS_pwritev2}),
      .descriptor = static_cast<int>(call.arguments[0]),
      .offset = uses_file_offset ? -1 : static_cast<off_t>(call.arguments[3]),
      .size = SumSizes(buffers)};
}

std::vector<TransferArguments> ParseTransfers(pid_t thread_id, const std::vector<iocb>& blocks) {
  std::vector<TransferArguments> transfers;
  for (const iocb& block : blocks) {
    const int code = block.aio_lio_opcode;
    const bool is_vectored = code == IOCB_CMD_PREADV || code == IOCB_CMD_PWRITEV;
    if (!is_vectored && code != IOCB_CMD_PREAD && code != IOCB_CMD_PWRITE) continue;
    const SystemCall vector_call{SYS_readv, {block.aio_fildes, block.aio_buf, block.aio_nbytes}};
    transfers.push_back(
        {.is_write = code == IOCB_CMD_PWRITE || code == IOCB_CMD_PWRITEV,
         .descriptor = static_cast<int>(block.aio_fildes),
         .offset = block.aio_offset,
         .size = is_vectored ? SumSizes(ReadVector(thread_id, vector_call)) : block.aio_nbytes});
  }
  return transfers;
}

// Returns 0 unless all writes in `transfers` have the same size.
std::uint64_t GetCommonWriteSize(const std::vector<TransferArguments>& transfers) {
  std::optional<std::uint64_t> size;
  for (const TransferArguments& transfer : transfers) {
    if (!transfer.is_write) continue;
    if (size && size != transfer.size) return 0;
    size = transfer.size;
  }
  return size.value_or(0);
}

SystemCallInfo ClassifySplice(std::uint64_t source_descriptor, std::uint64_t target_descriptor) {
  return {.transfers = {{/*is_write=*/false, static_cast<int>(source_descriptor)},
                        {/*is_write=*/true, static_cast<int>(target_descriptor)}},
          .may_read_into_kernel = true};
}

ReadArguments ParseReadArguments(pid_t thread_id, const SystemCall& call) {
  ReadArguments read{.descriptor = static_cast<int>(call.arguments[0])};
  if (call.number != SYS_read && call.number != SYS_readv) {
    read.offset = static_cast<off_t>(call.arguments[3]);
  }
  read.buffers = ParseBuffers(thread_id, call);
  return read;
}

CallKind ClassifyWriteFlags(std::uint64_t flags) {
  if ((flags & RWF_APPEND) != 0) return CallKind::kAppend;
  return (flags & kNoAppendFlag) != 0 ? CallKind::kNoAppend : CallKind::kWrite;
}

CallKind ClassifyFcntlCommand(int command) {
  if (command == F_SETLK || command == F_SETLKW) return CallKind::kProcessLock;
  const bool is_open_file_lock = command == F_OFD_SETLK || command == F_OFD_SETLKW;
  return is_open_file_lock ? CallKind::kOpenFileLock : CallKind::kOther;
}

SystemCallInfo ClassifyOpen(std::uint64_t path_address, std::uint64_t flags) {
  return {.kind = CallKind::kFileOperation,
          .path_addresses = {path_address},
          .may_create_file = (flags & O_CREAT) != 0,
          .open_flags = static_cast<int>(flags)};
}

// `arguments` are those of renameat2.
SystemCallInfo ClassifyRename(const std::array<std::uint64_t, 6>& arguments) {
  const auto flags = static_cast<unsigned>(arguments[4]);
  const bool has_one_base = static_cast<int>(arguments[0]) == static_cast<int>(arguments[2]);
  return {.kind = CallKind::kRename,
          .path_addresses = {arguments[1], arguments[3]},
          .may_remove_file = has_one_base && (flags & ~RENAME_NOREPLACE) == 0,
          .open_flags = flags != 0 ? O_EXCL : 0};
}

SystemCallInfo ClassifyUnlink(std::uint64_t path_address, std::uint64_t flags) {
  return {.kind = CallKind::kNameChange,
          .path_addresses = {path_address},
          .may_remove_file = static_cast<int>(flags) == 0};
}

SystemCallInfo ClassifySystemCall(pid_t thread_id, const SystemCall& call) {
  // A worker thread of io_uring has no user stack, and the other registers of its creator.
  if (call.stack_pointer == 0) return {.kind = CallKind::kOpaqueSubmit, .is_io_uring_thread = true};
  switch (call.number) {
    case SYS_read:
    case SYS_readv:
    case SYS_pread64:
    case SYS_preadv:
    case SYS_preadv2: {
      const ReadArguments read = ParseReadArguments(thread_id, call);
      return {
          .kind = CallKind::kOther, .transfers = {ParseTransfer(call, read.buffers)}, .read = read};
    }
    case SYS_write:
    case SYS_writev:
    case SYS_pwrite64:
    case SYS_pwritev:
    case SYS_pwritev2: {
      const std::vector<iovec> buffers = ParseBuffers(thread_id, call);
      const TransferArguments write = ParseTransfer(call, buffers);
      return {.kind = ClassifyWriteFlags(call.number == SYS_pwritev2 ? call.arguments[5] : 0),
              .may_move_file_offset = write.offset == -1,
              .size = write.size,
              .transfers = {write},
              .write_buffers = buffers};
    }
    case SYS_sendfile:
      return ClassifySplice(call.arguments[1], call.arguments[0]);
    case SYS_splice:
    case SYS_copy_file_range:
      return ClassifySplice(call.arguments[0], call.arguments[2]);
    case SYS_execve:
    case SYS_execveat:
    case SYS_finit_module:
      return {.kind = CallKind::kOther, .may_read_into_kernel = true};
    case SYS_io_submit: {
      const std::vector<iocb> blocks = ReadControlBlocks(thread_id, call);
      const std::vector<TransferArguments> transfers = ParseTransfers(thread_id, blocks);
      return {.kind = ClassifySubmission(blocks),
              .may_move_file_offset = false,
              .size = GetCommonWriteSize(transfers),
              .transfers = transfers,
              .block_list_address = call.arguments[2],
              .block_count = call.arguments[1]};
    }
    case SYS_io_uring_enter:
      return {.kind = CallKind::kOpaqueSubmit, .repeats_after_eagain = true};
    case SYS_ftruncate:
      return {CallKind::kTruncate};
    case SYS_fcntl:
      return {.kind = ClassifyFcntlCommand(static_cast<int>(call.arguments[1])),
              .lock_address = call.arguments[2]};
#ifdef SYS_rename
    case SYS_rename:
      return ClassifyRename({0, call.arguments[0], 0, call.arguments[1]});
#endif
#ifdef SYS_renameat
    case SYS_renameat:
      return ClassifyRename(
          {call.arguments[0], call.arguments[1], call.arguments[2], call.arguments[3]});
#endif
    case SYS_renameat2:
      return ClassifyRename(call.arguments);
    case SYS_unlinkat:
      return ClassifyUnlink(call.arguments[1], call.arguments[2]);
#ifdef SYS_open  // Newer architectures have only the calls that take a directory.
    case SYS_open:
      return ClassifyOpen(call.arguments[0], call.arguments[1]);
    case SYS_creat:
      return ClassifyOpen(call.arguments[0], O_CREAT | O_WRONLY | O_TRUNC);
    case SYS_unlink:
      return ClassifyUnlink(call.arguments[0], 0);
    case SYS_chmod:
    case SYS_chown:
    case SYS_lchown:
    case SYS_readlink:
      return {.kind = CallKind::kOther, .path_addresses = {call.arguments[0]}};
    case SYS_mkdir:
      return {
          .kind = CallKind::kNameChange, .path_addresses = {call.arguments[0]}, .is_mkdir = true};
    case SYS_rmdir:
      return {.kind = CallKind::kNameChange, .path_addresses = {call.arguments[0]}};
    case SYS_link:
    case SYS_symlink:
#endif
    case SYS_linkat:
    case SYS_symlinkat:
      return {CallKind::kNameChange};
    case SYS_mkdirat:
      return {
          .kind = CallKind::kNameChange, .path_addresses = {call.arguments[1]}, .is_mkdir = true};
    case SYS_fchmodat:
    case SYS_fchownat:
    case SYS_readlinkat:
    case SYS_utimensat:
      return {.kind = CallKind::kOther, .path_addresses = {call.arguments[1]}};
    case SYS_openat:
      return ClassifyOpen(call.arguments[1], call.arguments[2]);
#ifdef SYS_access
    case SYS_access:
#endif
    case SYS_openat2:
    case SYS_faccessat:
    case SYS_faccessat2:
    case SYS_truncate:
      return {CallKind::kFileOperation};
    default:
      return {CallKind::kOther};
  }
}

std::uint64_t FindQueriedPathAddress(const SystemCall& call) {
  if (call.stack_pointer == 0) return 0;
  if (IsOneOf(call, {SYS_newfstatat, SYS_statx, SYS_openat, SYS_openat2, SYS_faccessat,
                     SYS_faccessat2, SYS_execveat}))
    return call.arguments[1];
#ifdef SYS_open
  if (IsOneOf(call, {SYS_stat, SYS_lstat, SYS_open, SYS_creat, SYS_access}))
    return call.arguments[0];
#endif
  const bool has_path = IsOneOf(
      call, {SYS_truncate, SYS_execve, SYS_getxattr, SYS_lgetxattr, SYS_listxattr, SYS_llistxattr});
  return has_path ? call.arguments[0] : 0;
}

}  // namespace

SystemCallInfo ReadSystemCall(pid_t thread_id) {
  const std::string path = fmt::format("/proc/{}/syscall", thread_id);
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 256> text{};
  if (::read(file.get(), text.data(), text.size() - 1) <= 0) return {CallKind::kUnreadable};
  if (std::string_view(text.data()).starts_with("running")) return {CallKind::kRunning};
  const SystemCall call = ParseSystemCall(text.data());
  SystemCallInfo info = ClassifySystemCall(thread_id, call);
  info.registers = {call.number, call.stack_pointer};
  std::ranges::copy(call.arguments, info.registers.begin() + 2);
  info.queried_path_address = FindQueriedPathAddress(call);
  return info;
}

std::vector<ReadArguments> ListReads(pid_t thread_id, const SystemCallInfo& call) {
  if (call.read) return {*call.read};
  constexpr std::uint64_t kMaxBlockCount = 1 << 17;  // Twice the default of fs.aio-max-nr.
  std::vector<void*> addresses(std::min(call.block_count, kMaxBlockCount));
  // NOLINTNEXTLINE(performance-no-int-to-ptr): it is an address in the caller's process.
  void* const list_address = reinterpret_cast<void*>(call.block_list_address);
  // Like io_submit, the read ends early at an unmapped page.
  ReadMemory(thread_id, {{list_address, addresses.size() * sizeof(void*)}}, addresses);
  std::vector<ReadArguments> reads;
  for (void* address : addresses) {
    std::vector<iocb> blocks(1);
    if (!ReadMemory(thread_id, {{address, sizeof(iocb)}}, blocks)) continue;
    const iocb& block = blocks[0];
    const bool is_vectored = block.aio_lio_opcode == IOCB_CMD_PREADV;
    if (!is_vectored && block.aio_lio_opcode != IOCB_CMD_PREAD) continue;
    const SystemCall equivalent{static_cast<std::uint64_t>(is_vectored ? SYS_preadv : SYS_pread64),
                                {block.aio_fildes, block.aio_buf, block.aio_nbytes,
                                 static_cast<std::uint64_t>(block.aio_offset)}};
    reads.push_back(ParseReadArguments(thread_id, equivalent));
  }
  return reads;
}

std::vector<iovec> ReadBufferList(pid_t thread_id, std::uint64_t address, std::uint64_t count) {
  return ReadVector(thread_id, {SYS_readv, {0, address, count}});
}

std::string ReadString(pid_t thread_id, std::uint64_t address) {
  constexpr std::size_t kTypicalMaxSize = 256;
  for (std::size_t size = kTypicalMaxSize;; size = PATH_MAX) {
    std::vector<char> text(size);
    // NOLINTNEXTLINE(performance-no-int-to-ptr): it is an address in the caller's process.
    const iovec source{reinterpret_cast<void*>(address), size - 1};
    // The read ends early at an unmapped page.
    ReadMemory(thread_id, {source}, text);
    std::string path = text.data();
    if (path.size() < size - 1 || size == PATH_MAX) return path;
  }
}

std::filesystem::path ReadPath(pid_t thread_id, std::uint64_t address) {
  return ReadString(thread_id, address);
}

std::optional<int> ReadLockWhence(pid_t thread_id, const SystemCallInfo& call) {
  std::vector<struct flock> ranges(1);
  // NOLINTNEXTLINE(performance-no-int-to-ptr): it is an address in the caller's process.
  const iovec source{reinterpret_cast<void*>(call.lock_address), sizeof(struct flock)};
  if (!ReadMemory(thread_id, {source}, ranges)) return std::nullopt;
  return ranges[0].l_whence;
}

}  // namespace stripeflow::mount
