#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "stripeflow/status.h"
#include "stripeflow/types.h"

// The C++ API. Client, File and Operation are thread-safe handles whose copies share one object.
// Errors are errno values; their messages name the server and the cause.
//
// After fork, the child's inherited handles fail with EBADF and may be destroyed. The child
// connects anew.
namespace stripeflow {
namespace internal {
class ClientState;
class OpenFileState;
class OperationState;
}  // namespace internal

// Runs once, on an I/O thread, before Operation::Wait returns. It must not block or throw.
// It may start asynchronous calls.
using CompletionHandler = std::function<void(const Result<std::uint64_t>& byte_count)>;

// An asynchronous call. Its buffers must stay valid until it is done, and are never accessed after
// that. Destroying the handle does not cancel the call.
class STRIPEFLOW_EXPORT Operation {
 public:
  explicit Operation(std::shared_ptr<internal::OperationState> state) : state_(std::move(state)) {}

  bool IsDone() const;
  // Returns the byte count of a read or write, the size for GetSizeAsync, otherwise 0.
  Result<std::uint64_t> Wait() const;
  // Returns IsDone. It returns early if a signal handler ran on the calling thread.
  bool WaitFor(std::chrono::nanoseconds timeout) const;
  // Ends the call with ECANCELED unless it finishes first. Async-signal-unsafe; does not wait. A
  // cancelled write is a failed write, which ends once mappings show the data that it has sent.
  void Cancel() const;

 private:
  std::shared_ptr<internal::OperationState> state_;
};

// An open file. It has no position and buffers no writes, so there is nothing to flush or close.
class STRIPEFLOW_EXPORT File {
 public:
  explicit File(std::shared_ptr<internal::OpenFileState> state) : state_(std::move(state)) {}

  std::uint64_t id() const;

  // Returns the same file for a writer whose lock can expire. Its writes, truncates and extensions
  // call `holds_lock` on an I/O thread after the servers have ordered them, and fail with ENOLCK if
  // it returns false. So however long they are delayed, they never replace the next holder's data.
  File WithFence(std::function<bool()> holds_lock) const;

  // A write succeeds only when all its bytes are durable and visible to every client. After a
  // failure each byte of its range holds the old or the new value. Extents may be in any order;
  // where they overlap, the later one wins. A byte that changes during the call is stored with one
  // of its values.
  Status Write(std::uint64_t offset, std::span<const std::byte> data,
               const CallOptions& options = {}) const;
  Status WriteVector(std::uint64_t offset, std::span<const iovec> buffers,
                     const CallOptions& options = {}) const;
  Status WriteExtents(std::vector<WriteExtent> extents, const CallOptions& options = {}) const;

  // A read returns how many of the requested bytes lie below the file size. Holes read as zeros.
  // Buffer bytes past the size are not modified, unless the file is truncated during the call.
  // After a failure the buffers' contents are unspecified.
  Result<std::uint64_t> Read(std::uint64_t offset, std::span<std::byte> data,
                             const CallOptions& options = {}) const;
  Result<std::uint64_t> ReadVector(std::uint64_t offset, std::span<const iovec> buffers,
                                   const CallOptions& options = {}) const;
  Result<std::uint64_t> ReadExtents(std::vector<ReadExtent> extents,
                                    const CallOptions& options = {}) const;

  Result<std::uint64_t> GetSize(const CallOptions& options = {}) const;
  Status Truncate(std::uint64_t size, const CallOptions& options = {}) const;
  // Raises the size to at least `size`. It reserves no space.
  Status Extend(std::uint64_t size, const CallOptions& options = {}) const;

  // Overlapping writes of one client take effect in the order in which they were started.
  Operation WriteAsync(std::vector<WriteExtent> extents, const CallOptions& options = {},
                       CompletionHandler on_done = nullptr) const;
  Operation ReadAsync(std::vector<ReadExtent> extents, const CallOptions& options = {},
                      CompletionHandler on_done = nullptr) const;
  Operation GetSizeAsync(const CallOptions& options = {},
                         CompletionHandler on_done = nullptr) const;
  Operation TruncateAsync(std::uint64_t size, const CallOptions& options = {},
                          CompletionHandler on_done = nullptr) const;
  Operation ExtendAsync(std::uint64_t size, const CallOptions& options = {},
                        CompletionHandler on_done = nullptr) const;

 private:
  friend class internal::OpenFileState;

  std::shared_ptr<internal::OpenFileState> state_;
};

// A connection to one cluster. Paths are absolute. Files keep their client alive; when the last
// handle of both is destroyed, unfinished operations end with ECANCELED. I/O threads block all
// signals.
class STRIPEFLOW_EXPORT Client {
 public:
  // Validates the configuration and fetches the list of servers. Servers are connected on demand.
  static Result<Client> Connect(const ClientOptions& options = {});

  Result<File> Open(std::string_view path, const OpenOptions& options = {}) const;

  // Does not follow a symbolic link in the last component. The size is exact.
  Result<FileAttributes> Stat(std::string_view path) const;
  Result<std::vector<DirectoryEntryInfo>> ListDirectory(std::string_view path) const;
  Status MakeDirectory(std::string_view path, std::uint32_t mode = 0755) const;
  Status RemoveDirectory(std::string_view path) const;
  Status Unlink(std::string_view path) const;
  Status Rename(std::string_view source_path, std::string_view target_path) const;
  Status CreateSymlink(std::string_view target, std::string_view path) const;
  Result<std::string> ReadSymlink(std::string_view path) const;
  Status SetAttributes(std::string_view path, const AttributeUpdate& update) const;

  ClientStatistics GetStatistics() const;

 private:
  explicit Client(std::shared_ptr<internal::ClientState> state) : state_(std::move(state)) {}
  std::shared_ptr<internal::ClientState> state_;
};

// Returns the extents that map `buffers`, in order, to the file from `offset`.
template <typename ExtentType>
std::vector<ExtentType> MakeExtents(std::uint64_t offset, std::span<const iovec> buffers) {
  std::vector<ExtentType> extents;
  extents.reserve(buffers.size());
  for (const iovec& buffer : buffers) {
    extents.push_back({offset, {static_cast<std::byte*>(buffer.iov_base), buffer.iov_len}});
    offset += std::min<std::uint64_t>(buffer.iov_len, UINT64_MAX - offset);  // Never wraps.
  }
  return extents;
}

}  // namespace stripeflow
