#include "check/byte_toggler.h"
#include "check/executor.h"
#include "check/open_file_table.h"
#include "stripeflow/client.h"

namespace stripeflow::check {
namespace {

template <typename Extent>
std::vector<Extent> MapRanges(const std::vector<Range>& ranges, std::span<std::byte> buffer) {
  std::vector<Extent> extents;
  for (const Range& range : ranges) {
    extents.push_back({range.offset, buffer.first(range.size)});
    buffer = buffer.subspan(range.size);
  }
  return extents;
}

Result<std::uint64_t> ToResult(const Status& status) {
  if (!status.ok()) return status;
  return 0;
}

Result<std::uint64_t> Write(const File& file, const Call& call, std::span<std::byte> buffer,
                            const CallOptions& options) {
  auto extents = MapRanges<WriteExtent>(call.ranges, buffer);
  if (call.cancel_delay_us != 0) {
    const Operation operation = file.WriteAsync(std::move(extents), options);
    if (!operation.WaitFor(std::chrono::microseconds(call.cancel_delay_us))) operation.Cancel();
    return operation.Wait();
  }
  return ToResult(extents.size() == 1 ? file.Write(extents[0].offset, buffer, options)
                                      : file.WriteExtents(std::move(extents), options));
}

class LibraryExecutor final : public Executor {
 public:
  explicit LibraryExecutor(ClientOptions options) : options_(std::move(options)) {}

  Outcome Execute(const Call& call) override {
    std::string buffer = CreateBuffer(call);
    std::jthread toggler = StartByteToggler(call, buffer);
    const Result<std::uint64_t> value = Dispatch(call, std::as_writable_bytes(std::span(buffer)));
    toggler = {};
    files_.NoteResult(call, value.status().code());
    return MakeOutcome(call, value, std::move(buffer));
  }

 private:
  Status ConnectOnce() {
    const std::lock_guard lock(connect_mutex_);
    if (client_) return {};
    SF_ASSIGN_OR_RETURN(client_, Client::Connect(options_));
    return {};
  }

  Result<std::uint64_t> Dispatch(const Call& call, std::span<std::byte> buffer) {
    SF_RETURN_IF_ERROR(ConnectOnce());
    switch (call.kind) {
      case CallKind::kRename:
        return ToResult(client_->Rename(call.path, call.target_path));
      case CallKind::kUnlink:
        return ToResult(client_->Unlink(call.path));
      case CallKind::kMakeDirectory:
        return ToResult(client_->MakeDirectory(call.path));
      case CallKind::kRemoveDirectory:
        return ToResult(client_->RemoveDirectory(call.path));
      default:
        return CallFile(call, buffer);
    }
  }

  Result<std::uint64_t> CallFile(const Call& call, std::span<std::byte> buffer) {
    SF_ASSIGN_OR_RETURN(const auto shared_file,
                        files_.GetFile(call, [&] { return OpenFile(call); }));
    const File& file = *shared_file;
    const CallOptions options{.timeout = std::chrono::milliseconds(call.timeout_ms)};
    switch (call.kind) {
      case CallKind::kWrite:
        return Write(file, call, buffer, options);
      case CallKind::kRead:
        if (call.ranges.size() == 1) return file.Read(call.ranges[0].offset, buffer, options);
        return file.ReadExtents(MapRanges<ReadExtent>(call.ranges, buffer), options);
      case CallKind::kGetSize:
        return file.GetSize(options);
      case CallKind::kTruncate:
        return ToResult(file.Truncate(call.size, options));
      case CallKind::kExtend:
        return ToResult(file.Extend(call.size, options));
      default:
        return 0;
    }
  }

  Result<File> OpenFile(const Call& call) {
    return client_->Open(call.path, {.can_write = true,
                                     .creates = call.kind == CallKind::kCreate,
                                     .stripe_size = call.stripe_size,
                                     .stripe_count = call.stripe_count});
  }

  const ClientOptions options_;
  std::mutex connect_mutex_;
  std::optional<Client> client_;
  OpenFileTable<File> files_;
};

}  // namespace

std::unique_ptr<Executor> CreateLibraryExecutor(std::string config_path, Duration timeout) {
  return std::make_unique<LibraryExecutor>(
      ClientOptions{.config_path = std::move(config_path),
                    .timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout)});
}

}  // namespace stripeflow::check
