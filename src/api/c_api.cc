#include <fcntl.h>

#include <array>
#include <atomic>
#include <climits>
#include <new>

#include "base/result.h"
#include "client/extent_list.h"
#include "stripeflow/client.h"
#include "stripeflow/stripeflow.h"

struct sf_client {
  stripeflow::Client client;
};

struct sf_file {
  stripeflow::CallOptions GetOptions() const {
    const std::chrono::milliseconds timeout(timeout_ms);
    return timeout.count() == 0 ? stripeflow::CallOptions() : stripeflow::CallOptions{timeout};
  }

  stripeflow::File file;
  std::atomic<std::uint32_t> timeout_ms = 0;
};

struct sf_operation {
  std::optional<stripeflow::Operation> operation;
};

namespace stripeflow {
namespace {

// It has no destructor, which would run before the atexit handlers that may still call the API.
// It fits two paths and a cause.
thread_local std::array<char, 2 * PATH_MAX + 1024> error_message;

void SetErrorMessage(std::string_view text) {
  error_message[text.copy(error_message.data(), error_message.size() - 1)] = '\0';
}

int ToReturnValue(const Status& status) {
  if (!status.ok()) SetErrorMessage(status.message());
  return -status.code();
}

std::int64_t ToReturnValue(const Result<std::uint64_t>& result) {
  return result.ok() ? static_cast<std::int64_t>(*result) : ToReturnValue(result.status());
}

// Runs `body` unless one of `required` is null, and keeps exceptions out of C frames.
template <typename Body>
auto Invoke(std::initializer_list<const void*> required, Body body)
    -> decltype(ToReturnValue(body())) {
  try {
    for (const void* pointer : required) {
      if (pointer == nullptr) return ToReturnValue(Status(EINVAL, "a required argument is NULL"));
    }
    return ToReturnValue(body());
  } catch (const std::bad_alloc&) {
    SetErrorMessage("out of memory");
    return -ENOMEM;
  }
}

Status CheckBuffer(const void* data, std::size_t size) {
  if (data != nullptr || size == 0) return {};
  return MakeError(EFAULT, "a buffer of size={} is NULL", size);
}

template <typename Element>
Result<std::span<const Element>> ToSpan(const Element* elements, std::size_t count) {
  if (elements == nullptr && count > 0)
    return MakeError(EFAULT, "a list of count={} is NULL", count);
  if (count > SSIZE_MAX / sizeof(Element)) return MakeError(EINVAL, "count={} is too large", count);
  return std::span(elements, count);
}

// A call returns its byte count as an int64_t.
template <typename ExtentType>
Result<std::vector<ExtentType>> CheckExtents(std::vector<ExtentType> extents) {
  std::size_t total_size = 0;
  for (const ExtentType& extent : extents) {
    SF_RETURN_IF_ERROR(CheckBuffer(extent.data.data(), extent.data.size()));
    if (extent.data.size() > SSIZE_MAX - total_size) {
      return MakeError(EINVAL, "size={} makes the call's total size exceed SSIZE_MAX",
                       extent.data.size());
    }
    total_size += extent.data.size();
  }
  return extents;
}

template <typename ExtentType>
Result<std::vector<ExtentType>> ConvertExtents(const sf_extent* extents, std::size_t count) {
  SF_ASSIGN_OR_RETURN(const std::span<const sf_extent> list, ToSpan(extents, count));
  std::vector<ExtentType> result;
  for (const sf_extent& extent : list) {
    result.push_back({extent.offset, {static_cast<std::byte*>(extent.data), extent.size}});
  }
  return CheckExtents(std::move(result));
}

template <typename ExtentType>
Result<std::vector<ExtentType>> ConvertBuffers(const iovec* buffers, std::size_t count,
                                               std::uint64_t offset) {
  SF_ASSIGN_OR_RETURN(const std::span<const iovec> list, ToSpan(buffers, count));
  return CheckExtents(MakeExtents<ExtentType>(offset, list));
}

Result<std::uint64_t> Transfer(const sf_file& file, Result<std::vector<WriteExtent>> extents) {
  SF_RETURN_IF_ERROR(extents);
  const std::uint64_t size = client::GetTotalSize(*extents);
  SF_RETURN_IF_ERROR(file.file.WriteExtents(std::move(*extents), file.GetOptions()));
  return size;
}

Result<std::uint64_t> Transfer(const sf_file& file, Result<std::vector<ReadExtent>> extents) {
  SF_RETURN_IF_ERROR(extents);
  return file.file.ReadExtents(std::move(*extents), file.GetOptions());
}

// Allocates first, so that a failure never leaves a call running without a handle.
template <typename ExtentType, typename Start>
int StartTransfer(sf_file* file, const sf_extent* extents, std::size_t count,
                  sf_operation** operation, Start start) {
  return Invoke({file, operation}, [&]() -> Status {
    SF_ASSIGN_OR_RETURN(auto converted, ConvertExtents<ExtentType>(extents, count));
    auto handle = std::make_unique<sf_operation>();
    handle->operation = (file->file.*start)(std::move(converted), file->GetOptions(), nullptr);
    *operation = handle.release();
    return {};
  });
}

Result<OpenOptions> ConvertFlags(int flags, std::uint32_t mode, const sf_layout* layout) {
  if ((flags & ~(O_ACCMODE | O_CREAT | O_EXCL | O_TRUNC)) != 0 ||
      (flags & O_ACCMODE) == O_ACCMODE) {
    return MakeError(EINVAL, "flags={:#o} are not supported", flags);
  }
  return OpenOptions{.can_write = (flags & O_ACCMODE) != O_RDONLY,
                     .creates = (flags & O_CREAT) != 0,
                     .is_exclusive = (flags & O_EXCL) != 0,
                     .truncates = (flags & O_TRUNC) != 0,
                     .mode = mode,
                     .stripe_size = layout != nullptr ? layout->stripe_size : 0,
                     .stripe_count = layout != nullptr ? layout->stripe_count : 0};
}

// As in chown(2), -1 leaves the id unchanged.
std::optional<std::uint32_t> ConvertOwnerId(std::uint32_t id) {
  return id == UINT32_MAX ? std::nullopt : std::optional(id);
}

int SetAttributes(sf_client* client, const char* path, const AttributeUpdate& update) {
  return Invoke({client, path}, [&] { return client->client.SetAttributes(path, update); });
}

}  // namespace

// Functions with C linkage are the same functions in every namespace.
extern "C" {

const char* sf_get_error_message() { return error_message.data(); }

int sf_connect(const char* config_path, sf_client** client) {
  return Invoke({client}, [&]() -> Status {
    const ClientOptions options{.config_path = config_path != nullptr ? config_path : ""};
    SF_ASSIGN_OR_RETURN(Client connected, Client::Connect(options));
    *client = new sf_client{std::move(connected)};
    return {};
  });
}

void sf_disconnect(sf_client* client) { delete client; }

int sf_open(sf_client* client, const char* path, int flags, uint32_t mode, const sf_layout* layout,
            sf_file** file) {
  return Invoke({client, path, file}, [&]() -> Status {
    SF_ASSIGN_OR_RETURN(const OpenOptions options, ConvertFlags(flags, mode, layout));
    SF_ASSIGN_OR_RETURN(File opened, client->client.Open(path, options));
    *file = new sf_file{std::move(opened)};
    return {};
  });
}

void sf_close(sf_file* file) { delete file; }

int sf_set_timeout(sf_file* file, uint32_t timeout_ms) {
  return Invoke({file}, [&] {
    file->timeout_ms = timeout_ms;
    return Status();
  });
}

int64_t sf_pwrite(sf_file* file, const void* data, size_t size, uint64_t offset) {
  const sf_extent extent{offset, const_cast<void*>(data), size};
  return sf_write_extents(file, &extent, 1);
}

int64_t sf_pread(sf_file* file, void* data, size_t size, uint64_t offset) {
  const sf_extent extent{offset, data, size};
  return sf_read_extents(file, &extent, 1);
}

int64_t sf_pwritev(sf_file* file, const iovec* buffers, size_t count, uint64_t offset) {
  return Invoke(
      {file}, [&] { return Transfer(*file, ConvertBuffers<WriteExtent>(buffers, count, offset)); });
}

int64_t sf_preadv(sf_file* file, const iovec* buffers, size_t count, uint64_t offset) {
  return Invoke(
      {file}, [&] { return Transfer(*file, ConvertBuffers<ReadExtent>(buffers, count, offset)); });
}

int64_t sf_write_extents(sf_file* file, const sf_extent* extents, size_t count) {
  return Invoke({file},
                [&] { return Transfer(*file, ConvertExtents<WriteExtent>(extents, count)); });
}

int64_t sf_read_extents(sf_file* file, const sf_extent* extents, size_t count) {
  return Invoke({file},
                [&] { return Transfer(*file, ConvertExtents<ReadExtent>(extents, count)); });
}

int sf_start_write(sf_file* file, const sf_extent* extents, size_t count,
                   sf_operation** operation) {
  return StartTransfer<WriteExtent>(file, extents, count, operation, &File::WriteAsync);
}

int sf_start_read(sf_file* file, const sf_extent* extents, size_t count, sf_operation** operation) {
  return StartTransfer<ReadExtent>(file, extents, count, operation, &File::ReadAsync);
}

int sf_is_done(const sf_operation* operation) {
  return operation == nullptr || operation->operation->IsDone() ? 1 : 0;
}

void sf_cancel(sf_operation* operation) {
  if (operation != nullptr) operation->operation->Cancel();
}

int64_t sf_wait(sf_operation* operation) {
  return Invoke({operation}, [&] {
    Result<std::uint64_t> result = operation->operation->Wait();
    // After EDEADLK the call is still running, and the caller needs the handle to wait again.
    if (result.status().code() != EDEADLK) delete operation;
    return result;
  });
}

int64_t sf_get_size(sf_file* file) {
  return Invoke({file}, [&] { return file->file.GetSize(file->GetOptions()); });
}

int sf_truncate(sf_file* file, uint64_t size) {
  return Invoke({file}, [&] { return file->file.Truncate(size, file->GetOptions()); });
}

int sf_extend(sf_file* file, uint64_t size) {
  return Invoke({file}, [&] { return file->file.Extend(size, file->GetOptions()); });
}

int sf_stat(sf_client* client, const char* path, sf_file_info* info) {
  return Invoke({client, path, info}, [&]() -> Status {
    SF_ASSIGN_OR_RETURN(const FileAttributes file, client->client.Stat(path));
    *info = {.id = file.id,
             .size = file.size,
             .access_time_ns = file.access_time_ns,
             .modification_time_ns = file.modification_time_ns,
             .change_time_ns = file.change_time_ns,
             .mode = file.mode,
             .uid = file.uid,
             .gid = file.gid,
             .has_parity = file.has_parity ? 1U : 0U,
             .layout = {file.stripe_size, file.stripe_count}};
    return {};
  });
}

int sf_list_directory(sf_client* client, const char* path, sf_entry_visitor visit, void* context) {
  return Invoke({client, path, reinterpret_cast<const void*>(visit)}, [&]() -> Status {
    SF_ASSIGN_OR_RETURN(const auto entries, client->client.ListDirectory(path));
    for (const DirectoryEntryInfo& entry : entries) {
      if (visit(context, entry.name.c_str(), entry.type) != 0) break;
    }
    return {};
  });
}

int sf_mkdir(sf_client* client, const char* path, uint32_t mode) {
  return Invoke({client, path}, [&] { return client->client.MakeDirectory(path, mode); });
}

int sf_rmdir(sf_client* client, const char* path) {
  return Invoke({client, path}, [&] { return client->client.RemoveDirectory(path); });
}

int sf_unlink(sf_client* client, const char* path) {
  return Invoke({client, path}, [&] { return client->client.Unlink(path); });
}

int sf_rename(sf_client* client, const char* source_path, const char* target_path) {
  return Invoke({client, source_path, target_path},
                [&] { return client->client.Rename(source_path, target_path); });
}

int sf_chmod(sf_client* client, const char* path, uint32_t mode) {
  return SetAttributes(client, path, {.mode = mode});
}

int sf_chown(sf_client* client, const char* path, uint32_t uid, uint32_t gid) {
  return SetAttributes(client, path, {.uid = ConvertOwnerId(uid), .gid = ConvertOwnerId(gid)});
}

int sf_set_times(sf_client* client, const char* path, int64_t access_time_ns,
                 int64_t modification_time_ns) {
  return SetAttributes(
      client, path,
      {.access_time_ns = access_time_ns, .modification_time_ns = modification_time_ns});
}

}  // extern "C"
}  // namespace stripeflow
