#pragma once

#include <sys/uio.h>

#include <condition_variable>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>

#include "base/event_loop.h"
#include "preload/attachment_cache.h"
#include "stripeflow/client.h"

namespace stripeflow::preload {

struct Transfer {
  std::shared_ptr<const AttachedFile> file;
  bool is_write = false;
  std::uint64_t offset = 0;
  std::span<const iovec> buffers;
};

// The only thread that calls the client library. It and the client's I/O threads have a descriptor
// table of their own. So the program can close or replace any descriptor without harming a
// connection, sees no descriptor that it did not open, and passes none to its children.
class ClientThread {
 public:
  // Runs `transfer` and returns its result. Returns nullopt if the transfer was not started because
  // this process cannot reach the cluster. While it waits it polls `should_cancel`, which ends the
  // transfer with ECANCELED. The caller must hold a SignalGuard. Thread-safe.
  std::optional<Result<std::uint64_t>> Execute(Transfer transfer,
                                               const Function<bool()>& should_cancel);

 private:
  struct Call;
  struct Connection {
    std::optional<Client> client;
    std::int64_t retry_time_ns = 0;  // After a failure to connect.
  };

  bool Post(Callback callback);
  void Run();
  void StartCall(const std::shared_ptr<Call>& call);
  std::optional<File> OpenFile(const std::shared_ptr<const AttachedFile>& file);
  std::optional<Client> Connect(const Attachment& attachment);

  std::mutex mutex_;
  std::condition_variable queue_changed_;
  std::deque<Callback> queue_;  // At most two entries for each waiting thread.
  bool is_started_ = false;

  // Only the thread itself uses these.
  bool has_private_descriptors_ = false;
  std::map<std::string, Connection> connections_by_ticket_;
  std::map<std::shared_ptr<const AttachedFile>, File> files_;
  std::map<std::shared_ptr<Call>, Operation> operations_;
};

}  // namespace stripeflow::preload
