#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/event_loop.h"
#include "base/parallel_executor.h"
#include "base/result.h"
#include "base/task.h"
#include "client/file_handle.h"
#include "net/credentials.h"
#include "net/network.h"
#include "stripeflow/types.h"

namespace stripeflow {

class MetaClient;
struct FileInfo;
struct WriteVersions;
namespace client {
struct EngineContext;
struct EngineFile;
class ReadAhead;
class SizeWatcher;
}  // namespace client
using EngineFilePtr = std::shared_ptr<client::EngineFile>;

// Longer than the 160 s that 2,000 processes can queue on one server.
inline constexpr Duration kDefaultCallTimeout = 10min;

// Who can access the buffers of a read or write while it runs.
enum class BufferAccess : std::uint8_t {
  // Anyone, and they may alias each other. The engine only copies to or from them (I22).
  kShared,
  // Only this call, which saves the copy. The buffers of a read are disjoint.
  kExclusive,
};

// See SizeNotice::kLateWriteBit and SizeNotice::kAbandonedWriteBit.
enum class WriteState : std::uint8_t { kInProgress, kLate, kAbandoned };

// Is told that another client has changed the size of a watched file, or with `pages`, those bytes
// (see SizeNotice). That client's call returns after this task has ended, or a second after its
// start or its latest call of `extend_timeout`.
using SizeChangeHandler = Function<Task<>(FileId, ServerId, std::optional<Extent> pages,
                                          WriteState state, Callback extend_timeout)>;

// One server's answer about one file.
struct FileChange {
  TimePoint time;           // An upper bound of when the server last changed the file.
  bool is_watched = false;  // By this engine: see ClientEngine::WatchSize.
};

// Is told the range of a write that has failed or was cancelled. It must not call the engine.
using FailedWriteHandler = Function<void(FileId, Extent)>;

struct FenceResult {
  std::set<ServerId> unfenced_homes;  // Data of an earlier failed write can still appear there.
  std::set<ServerId> absent_homes;    // Those of them whose disk may have such data.
};

struct EngineOptions {
  // Selects write handoff and read reconstruction around slow servers.
  bool avoids_stragglers = true;
  // A call is cut into slices of about this many bytes for each stripe server.
  std::size_t slice_size_per_server = 512 * kKiB;
  // The slices of one call that are in flight.
  std::size_t max_slice_count = 8;
  // A connection with open requests is probed after this long without a frame. If no byte moves for
  // the same time again, it is replaced as soon as the server accepts a new connection.
  Duration probe_interval = 3s;
  // How far to fetch ahead of one run of small sequential reads at most. 0 disables read-ahead.
  std::size_t read_ahead_size = 512 * kKiB;
  std::size_t read_ahead_cache_size = 16 * kMiB;  // For all files.
  std::function<bool()> fence;                    // Optional. As for AddFence, but for all files.
};

// Bytes of a file that the engine has read ahead. Any thread may use them.
struct LeasedBytes {
  // Whether they are the answer to a read that began no later than `now`.
  bool IsCurrent(TimePoint now) const { return now < expiry && *is_held; }

  Extent extent;
  std::shared_ptr<const std::byte[]> data;
  TimePoint expiry;
  std::shared_ptr<const std::atomic<bool>> is_held;
};

// What a size query returns while it is current, and the file's record has `truncate_revision`.
struct LeasedSize {
  // Whether it is the answer to a query that began no later than `now`. Thread-safe.
  bool IsCurrent(TimePoint now) const { return now < expiry && !*is_recalled; }

  std::uint64_t size = 0;
  std::uint64_t hole_size = 0;  // A lower bound.
  std::int64_t write_time_ns = 0;
  std::int64_t truncate_revision = 0;
  std::int64_t client_time_ns = 0;  // See SizeRequest.
  TimePoint expiry = TimePoint::min();
  std::shared_ptr<const std::atomic<bool>> is_recalled;
};

// An offset that is valid until the file's next truncate.
struct AppendPosition {
  std::uint64_t offset = 0;
  std::int64_t truncate_revision = 0;
  // For TryAppend: the bytes that the range must hold. Without them, it must never have been
  // written. With them, the call leaves out WaitForWatchers, as WriteBack does.
  ByteView replaced_data;
};

enum class AppendOutcome : std::uint8_t {
  kWritten,
  // Nothing was stored, because the file was truncated or a byte of the range was written.
  kConflict,
  // The data was stored, but another append has announced a part of its range meanwhile.
  kOverlapped,
};

struct SeekQuery {
  Extent range;
  bool finds_data = false;  // Otherwise a hole. The end of the file counts as one.
  // An aligned block of this size, at most 4 KiB, counts as data if any byte of it does.
  std::uint32_t block_size = 1;
};

// The client's protocol logic, on one event loop. Not thread-safe.
//
// Destroying a returned Task cancels its call: the engine drops the call's unsent frames and never
// refers to its buffers again. Destroy all such tasks and all files before the engine. The calls
// have the semantics of the same calls in stripeflow/client.h, and fail with ETIMEDOUT at
// `deadline`.
class ClientEngine {
 public:
  // `meta` supplies the cluster view and commits truncates. It must outlive the engine, like
  // the optional `executor`.
  ClientEngine(EventLoop& loop, Network& network, MetaClient& meta, const Credentials& credentials,
               const EngineOptions& options = {}, ParallelExecutor* executor = nullptr);
  ~ClientEngine();

  // Contacts no service. Returns EINVAL for a malformed layout.
  static Result<EngineFilePtr> OpenFile(FileHandle handle);
  // See File::WithFence. Thread-safe.
  static EngineFilePtr AddFence(const EngineFilePtr& file, std::function<bool()> fence);

  // Overlapping writes to one file id take effect in the order in which their tasks were started.
  // The optional `progress_time` outlives the task, and is set whenever the call's data has moved.
  Task<Status> Write(EngineFilePtr file, std::vector<WriteExtent> extents, TimePoint deadline,
                     BufferAccess access = BufferAccess::kShared,
                     TimePoint* progress_time = nullptr);
  // Write, for data from a cache, to which it has exclusive access. It leaves out WaitForWatchers.
  // `versions` covers `extents` and outlives the task. It is null for mapped pages, whose bytes
  // past the file's size are left out.
  Task<Status> WriteBack(EngineFilePtr file, std::vector<WriteExtent> extents,
                         const WriteVersions* versions, TimePoint deadline,
                         TimePoint* progress_time = nullptr);
  // Orders a write of `extent`, which is not empty, before its data is passed to WriteBack.
  Task<Result<WriteVersions>> FetchWriteVersions(EngineFilePtr file, Extent extent,
                                                 TimePoint deadline);
  // Tells `home` that this engine's writes of `file` with fetched versions up to `version` have
  // ended.
  Task<Status> ReleaseWriteVersion(EngineFilePtr file, ServerId home, Version version,
                                   TimePoint deadline);
  // Waits until the kernels of other mounts reflect this engine's changes of `file`, also those
  // of its failed writes.
  Task<> WaitForWatchers(FileId file);
  // GetSize, for TryAppend. It waits for all clients' earlier buffered writes past the end.
  Task<Result<AppendPosition>> GetEndPosition(EngineFilePtr file, TimePoint deadline);
  // Writes `data`, to which it has exclusive access, in a serial order with the writes and
  // truncates of all clients. Appends need a lock against each other. `check_locks` runs once the
  // write is ordered, and its error ends the call before anything is stored.
  Task<Result<AppendOutcome>> TryAppend(EngineFilePtr file, AppendPosition position, ByteView data,
                                        Function<Status()> check_locks, TimePoint deadline);
  // Returns how many of the requested bytes lie below the file size.
  Task<Result<std::uint64_t>> Read(EngineFilePtr file, std::vector<ReadExtent> extents,
                                   TimePoint deadline, BufferAccess access = BufferAccess::kShared,
                                   TimePoint* progress_time = nullptr);
  // Returns the cached block that contains `offset`, if any.
  std::optional<LeasedBytes> GetLeasedBytes(const EngineFilePtr& file, std::uint64_t offset) const;
  // The same for the start of `extent`, if that block is current. The part of `extent` in the block
  // then counts as read, so the engine fetches further ahead.
  std::optional<LeasedBytes> ReadLeasedBytes(const EngineFilePtr& file, Extent extent);
  Task<Result<std::uint64_t>> GetSize(EngineFilePtr file, TimePoint deadline);
  // Returns EAGAIN unless all servers of the file grant a lease. That delays its next writes.
  Task<Result<LeasedSize>> LeaseSize(EngineFilePtr file, TimePoint deadline);
  // Lets the FileClock of `file` observe the write times of the servers that answer promptly.
  Task<> LoadWriteTime(EngineFilePtr file);
  // Makes other mounts write back their mapped stores to `file`, which would otherwise replace a
  // modification time that is set next. It waits for each mount for at most kNoticeTimeout.
  Task<> RequestWriteBack(EngineFilePtr file);
  // Tells the mounts that watch the file's size of its new owner, with the same timeout.
  Task<> AnnounceOwner(FileInfo info);
  std::int64_t IssueFileTime(const EngineFilePtr& file) const;
  // GetSize, which also has the handler called once for the next change of the size. The watch
  // lasts for 2 s from this call or from the latest GetChanges, unless a connection fails.
  // With `requests_lease`, it may set the `size_lease` of `file`. While that is current, its size
  // queries and its reads at the end ask no server, and start no watch.
  Task<Result<std::uint64_t>> WatchSize(EngineFilePtr file, TimePoint deadline,
                                        bool requests_lease = false);
  // Sends only that watch, to a `server` that has answered GetChanges.
  void RenewSizeWatch(const EngineFilePtr& file, ServerId server);
  // Has the handler, which must be set, called for each change in the next 2 s at `servers`.
  // It waits for none. A server that has had no such watch also
  // reports a change within the last `page_age`.
  Task<Status> WatchPages(EngineFilePtr file, std::vector<ServerId> servers, Duration page_age,
                          TimePoint deadline);
  // Cancels the tasks of the previous handler. Without a handler, no size is watched.
  void SetSizeChangeHandler(SizeChangeHandler handler);
  void SetFailedWriteHandler(FailedWriteHandler handler) {
    failed_write_handler_ = std::move(handler);
  }
  // Afterwards, each write to `homes` or truncate that had failed before this call shows in the
  // reads of `file`, or never will, apart from the exceptions in the result.
  Task<Result<FenceResult>> FenceChanges(EngineFilePtr file, std::vector<ServerId> homes,
                                         TimePoint deadline);
  // See TruncateRequest for `uid`.
  Task<Status> Truncate(EngineFilePtr file, std::uint64_t size, TimePoint deadline,
                        std::uint32_t uid = 0);
  Task<Status> Extend(EngineFilePtr file, std::uint64_t size, TimePoint deadline);
  // Await it after setting the mode in `info`. It waits for all homes if that mode has bits that a
  // write clears. See client/write/mode_change.h.
  Task<Status> AnnounceMode(FileInfo info, TimePoint deadline);
  // Returns the first offset in the range that matches. Nullopt if there is none, or if the range
  // starts at or past the end of the file.
  Task<Result<std::optional<std::uint64_t>>> Seek(EngineFilePtr file, SeekQuery query,
                                                  TimePoint deadline);
  // Asks `server` about each of `files`, as of the start of this call. `file` is any one of them.
  Task<Result<std::vector<FileChange>>> GetChanges(EngineFilePtr file, ServerId server,
                                                   std::vector<FileId> files, TimePoint deadline);

  const ClientStatistics& statistics() const;
  // The memory that holds copies of shared buffers now.
  std::size_t GetStagedSize() const;

 private:
  Task<Status> ReportFailure(FileId file, Extent extent, Task<Status> write);

  FailedWriteHandler failed_write_handler_;
  std::unique_ptr<client::EngineContext> context_;
  std::unique_ptr<client::ReadAhead> read_ahead_;
  std::unique_ptr<client::SizeWatcher> size_watcher_;
};

}  // namespace stripeflow
