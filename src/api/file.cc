#include <algorithm>

#include "api/client_state.h"
#include "base/scope_exit.h"
#include "client/extent_list.h"

namespace stripeflow {
namespace {

using internal::IoThread;
using internal::OpenFileState;

Task<Result<std::uint64_t>> RejectReadOnly(FileId file) {
  co_return MakeError(EBADF, "file {} is not open for writing", file);
}

// Runs a read or write of `size` bytes.
template <typename T>
Task<T> RunTransfer(IoThread& thread, std::uint64_t size, Task<T> task) {
  thread.helpers().BeginTransfer(size);
  const ScopeExit end_transfer([&] { thread.helpers().EndTransfer(size); });
  co_return co_await task;
}

// Starts `query(thread, file, deadline)`, which transfers up to `byte_count` bytes.
template <typename Query>
Operation StartQuery(const OpenFileState& state, const CallOptions& options,
                     CompletionHandler on_done, std::uint64_t byte_count, Query query) {
  return state.client->Start(
      [file = state.file, follower = state.follower, deadline = state.client->GetDeadline(options),
       byte_count, query = std::move(query)](IoThread& thread) {
        const auto call = [&](EngineFilePtr current) {
          return query(thread, std::move(current), deadline);
        };
        return RunTransfer(thread, byte_count, follower->RunQuery(thread, file, deadline, call));
      },
      std::move(on_done));
}

// Starts `modify(thread, file, deadline)`, whose success is reported as `byte_count`. It changes at
// most the bytes of `extents`.
template <typename Modify>
Operation StartModification(const OpenFileState& state, const CallOptions& options,
                            CompletionHandler on_done, std::uint64_t byte_count,
                            internal::ModifiedExtents extents, Modify modify) {
  if (!state.can_write) {
    return state.client->Start([id = state.id](IoThread&) { return RejectReadOnly(id); },
                               std::move(on_done));
  }
  return state.client->Start(
      [file = state.file, follower = state.follower, deadline = state.client->GetDeadline(options),
       byte_count, extents = std::move(extents), modify = std::move(modify)](IoThread& thread) {
        const auto call = [&](EngineFilePtr current) {
          return internal::ReturnOnSuccess(modify(thread, std::move(current), deadline),
                                           byte_count);
        };
        return RunTransfer(thread, byte_count,
                           follower->RunModification(thread, file, deadline, extents, call));
      },
      std::move(on_done), state.id);
}

// Checks first, so that no call is left running on the caller's buffers.
template <typename Start>
Result<std::uint64_t> StartAndWait(Start start) {
  SF_RETURN_IF_ERROR(IoThread::CheckCanBlock());
  return start().Wait();
}

// Returns `range.end()` if the range has no hole.
Task<Result<std::uint64_t>> SeekHole(IoThread& thread, EngineFilePtr file, Extent range,
                                     TimePoint deadline) {
  const SeekQuery query{.range = range};
  SF_CO_ASSIGN_OR_RETURN(const std::optional<std::uint64_t> offset,
                         co_await thread.engine().Seek(std::move(file), query, deadline));
  co_return offset.value_or(range.end());
}

}  // namespace

Result<std::uint64_t> OpenFileState::FindHole(const File& file, Extent range) {
  const auto find_hole = [range](IoThread& thread, EngineFilePtr current, TimePoint deadline) {
    return SeekHole(thread, std::move(current), range, deadline);
  };
  return StartAndWait([&] { return StartQuery(*file.state_, {}, {}, 0, find_hole); });
}

std::uint64_t File::id() const { return state_->id; }

File File::WithFence(std::function<bool()> holds_lock) const {
  auto state = std::make_shared<OpenFileState>(*state_);
  state->file = ClientEngine::AddFence(state_->file, std::move(holds_lock));
  return File(std::move(state));
}

Status File::Write(std::uint64_t offset, std::span<const std::byte> data,
                   const CallOptions& options) const {
  return WriteExtents({{offset, data}}, options);
}

Status File::WriteVector(std::uint64_t offset, std::span<const iovec> buffers,
                         const CallOptions& options) const {
  return WriteExtents(MakeExtents<WriteExtent>(offset, buffers), options);
}

Status File::WriteExtents(std::vector<WriteExtent> extents, const CallOptions& options) const {
  return StartAndWait([&] { return WriteAsync(std::move(extents), options); }).status();
}

Result<std::uint64_t> File::Read(std::uint64_t offset, std::span<std::byte> data,
                                 const CallOptions& options) const {
  return ReadExtents({{offset, data}}, options);
}

Result<std::uint64_t> File::ReadVector(std::uint64_t offset, std::span<const iovec> buffers,
                                       const CallOptions& options) const {
  return ReadExtents(MakeExtents<ReadExtent>(offset, buffers), options);
}

Result<std::uint64_t> File::ReadExtents(std::vector<ReadExtent> extents,
                                        const CallOptions& options) const {
  return StartAndWait([&] { return ReadAsync(std::move(extents), options); });
}

Result<std::uint64_t> File::GetSize(const CallOptions& options) const {
  return StartAndWait([&] { return GetSizeAsync(options); });
}

Status File::Truncate(std::uint64_t size, const CallOptions& options) const {
  return StartAndWait([&] { return TruncateAsync(size, options); }).status();
}

Status File::Extend(std::uint64_t size, const CallOptions& options) const {
  return StartAndWait([&] { return ExtendAsync(size, options); }).status();
}

Operation File::WriteAsync(std::vector<WriteExtent> extents, const CallOptions& options,
                           CompletionHandler on_done) const {
  const std::uint64_t byte_count = client::GetTotalSize(extents);
  internal::ModifiedExtents modified;
  modified.reserve(extents.size());
  for (const WriteExtent& extent : extents) {
    if (!extent.data.empty()) modified.push_back({extent.offset, extent.data.size()});
  }
  std::ranges::sort(modified, {}, &Extent::offset);
  return StartModification(
      *state_, options, std::move(on_done), byte_count, std::move(modified),
      [extents = std::move(extents)](IoThread& thread, EngineFilePtr file, TimePoint deadline) {
        return thread.engine().Write(std::move(file), extents, deadline);
      });
}

Operation File::ReadAsync(std::vector<ReadExtent> extents, const CallOptions& options,
                          CompletionHandler on_done) const {
  const std::uint64_t byte_count = client::GetTotalSize(extents);
  return StartQuery(
      *state_, options, std::move(on_done), byte_count,
      [extents = std::move(extents)](IoThread& thread, EngineFilePtr file, TimePoint deadline) {
        return thread.engine().Read(std::move(file), extents, deadline);
      });
}

Operation File::GetSizeAsync(const CallOptions& options, CompletionHandler on_done) const {
  return StartQuery(*state_, options, std::move(on_done), 0,
                    [](IoThread& thread, EngineFilePtr file, TimePoint deadline) {
                      return thread.engine().GetSize(std::move(file), deadline);
                    });
}

Operation File::TruncateAsync(std::uint64_t size, const CallOptions& options,
                              CompletionHandler on_done) const {
  return StartModification(*state_, options, std::move(on_done), 0, {{0, kMaxFileSize}},
                           [size](IoThread& thread, EngineFilePtr file, TimePoint deadline) {
                             return thread.engine().Truncate(std::move(file), size, deadline);
                           });
}

Operation File::ExtendAsync(std::uint64_t size, const CallOptions& options,
                            CompletionHandler on_done) const {
  return StartModification(*state_, options, std::move(on_done), 0, {},
                           [size](IoThread& thread, EngineFilePtr file, TimePoint deadline) {
                             return thread.engine().Extend(std::move(file), size, deadline);
                           });
}

}  // namespace stripeflow
