#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <memory>
#include <optional>

#include "fuse/connection/abort_process.h"
#include "fuse/connection/handshake.h"
#include "fuse/connection/request_reader.h"
#include "fuse/inodes/kernel_inode.h"
#include "fuse/pages/write_back_process.h"

namespace stripeflow::mount {

// Names a backing file in the reply to an open. The last owner unregisters it.
using BackingId = std::shared_ptr<const std::uint32_t>;

// A second FUSE connection, which has the inodes of BackingFile. It has no mount point.
class BackingConnection {
 public:
  // Fails without CAP_SYS_ADMIN. `session` is not mounted yet.
  static Result<std::unique_ptr<BackingConnection>> Create(Session session);

  // Starts to serve requests. Fails if the connection of `front_descriptor` may not use
  // FOPEN_PASSTHROUGH.
  Status Start(int front_descriptor, RequestBufferPool& buffers);
  void StopReading() { reader_.reset(); }
  // Fails all pending and later requests. Those that were read must have their replies.
  void Disconnect();

  const KernelConnection& connection() const { return connection_; }
  const WriteBackProcess& write_back_process() const { return *write_back_process_; }
  // Thread-safe. It blocks on a lookup request.
  Result<BackingId> RegisterFile(FileId file);

 private:
  using Registration = std::packaged_task<Result<std::uint32_t>()>;

  explicit BackingConnection(Session session) : session_(std::move(session)) {}
  void RunRegistrations(const std::stop_token& stop);

  Session session_;
  FileDescriptor cloned_device_;
  FileDescriptor root_;
  KernelConnection connection_;
  int front_descriptor_ = -1;
  std::mutex mutex_;
  std::condition_variable_any registration_added_;
  std::deque<Registration> registrations_;
  std::jthread registration_thread_;
  std::optional<AbortProcess> abort_process_;
  std::optional<WriteBackProcess> write_back_process_;
  std::optional<RequestReader> reader_;
};

}  // namespace stripeflow::mount
