#pragma once

#include <sys/uio.h>

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

// The least work that a storage server can do for one unit: receive it, checksum it, write it with
// direct I/O, flush, and acknowledge it. There is no index, no scheduling and no error handling.
namespace roofline {

inline constexpr std::size_t kMessageSize = 64;

struct Options {
  std::size_t connection_count = 64;
  std::size_t thread_count = 1;
  std::size_t unit_size = 64 * 1024;
  std::size_t units_per_call = 1;
  // Sends the data with the request, without waiting for READY.
  bool is_inline = false;
  std::string engine = "epoll";
  std::string path;  // Empty: nothing is written.
  std::size_t file_size = std::size_t{1} << 30;
  double seconds = 3;
};

// Exits with the errno message unless `is_ok`.
void Require(bool is_ok, const char* operation);

struct Peer {
  int socket = -1;
  bool has_request = false;
  std::size_t filled_size = 0;  // Of the request or the current unit.
  std::size_t received_unit_count = 0;
  std::size_t durable_unit_count = 0;
  char* unit = nullptr;
  char request[kMessageSize];
};

// One network thread's state, and its disk thread. An engine supplies the socket I/O.
class Receiver {
 public:
  Receiver(const Options& options, const std::vector<int>& sockets, std::size_t index);
  virtual ~Receiver();

  virtual void Run(const std::atomic<bool>& is_stopping) = 0;

  std::uint64_t unit_count() const { return unit_count_; }
  std::uint64_t system_call_count() const { return system_call_count_; }
  double GetDiskThreadCpuSeconds();

 protected:
  virtual void SendMessage(Peer& peer) = 0;
  // Where the next bytes of `peer` go.
  iovec GetReceiveBuffer(Peer& peer);
  void OnReceived(Peer& peer, std::size_t size);
  // Passes the received units to the disk thread, and acknowledges the ones that it has flushed.
  void ExchangeUnits();

  const Options& options_;
  std::vector<Peer> peers_;
  int wakeup_ = -1;  // An eventfd that the disk thread signals.
  std::uint64_t system_call_count_ = 0;

 private:
  struct Unit {
    Peer* peer;
    char* data;
  };
  void WriteBatches();

  int file_ = -1;
  char* pool_ = nullptr;
  std::vector<char*> free_buffers_;
  std::vector<Unit> received_units_;
  std::uint64_t unit_count_ = 0;

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::vector<Unit> unwritten_units_;
  std::vector<Unit> durable_units_;
  bool is_closing_ = false;
  std::thread disk_thread_;
};

std::unique_ptr<Receiver> CreateEpollReceiver(const Options& options,
                                              const std::vector<int>& sockets, std::size_t index);
std::unique_ptr<Receiver> CreateUringReceiver(const Options& options,
                                              const std::vector<int>& sockets, std::size_t index);

double ReadCpuSeconds(clockid_t clock);

}  // namespace roofline
