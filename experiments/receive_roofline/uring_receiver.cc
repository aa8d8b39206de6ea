#include <liburing.h>

#include "receiver.h"

namespace roofline {
namespace {

constexpr unsigned kRingSize = 8192;
constexpr std::uint64_t kSendTag = 0;
constexpr std::uint64_t kWakeupTag = 1;

// Keeps one receive posted for each connection, and batches every send and receive of a loop
// iteration into one system call.
class UringReceiver final : public Receiver {
 public:
  using Receiver::Receiver;

  void Run(const std::atomic<bool>& is_stopping) override {
    const int result = ::io_uring_queue_init(
        kRingSize, &ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
    errno = -result;
    Require(result == 0, "io_uring_queue_init");
    PostWakeupRead();
    for (Peer& peer : peers_) PostReceive(peer);
    while (!is_stopping) {
      __kernel_timespec timeout{0, 10'000'000};
      io_uring_cqe* completion = nullptr;
      ++system_call_count_;
      ::io_uring_submit_and_wait_timeout(&ring_, &completion, 1, &timeout, nullptr);
      unsigned head = 0;
      unsigned count = 0;
      io_uring_for_each_cqe(&ring_, head, completion) {
        OnCompletion(*completion);
        ++count;
      }
      ::io_uring_cq_advance(&ring_, count);
      ExchangeUnits();
    }
    ::io_uring_queue_exit(&ring_);
  }

 private:
  io_uring_sqe* GetEntry() {
    if (::io_uring_sq_space_left(&ring_) == 0) ::io_uring_submit(&ring_);
    return ::io_uring_get_sqe(&ring_);
  }

  void OnCompletion(const io_uring_cqe& completion) {
    errno = -completion.res;
    Require(completion.res > 0 && completion.user_data != kSendTag, "io_uring operation");
    if (completion.user_data == kWakeupTag) return PostWakeupRead();
    Peer& peer = *reinterpret_cast<Peer*>(completion.user_data);
    OnReceived(peer, completion.res);
    PostReceive(peer);
  }

  void PostWakeupRead() {
    io_uring_sqe* entry = GetEntry();
    ::io_uring_prep_read(entry, wakeup_, &wakeup_count_, sizeof(wakeup_count_), 0);
    entry->user_data = kWakeupTag;
  }

  void PostReceive(Peer& peer) {
    const iovec buffer = GetReceiveBuffer(peer);
    io_uring_sqe* entry = GetEntry();
    ::io_uring_prep_recv(entry, peer.socket, buffer.iov_base, buffer.iov_len, 0);
    ::io_uring_sqe_set_data(entry, &peer);
  }

  void SendMessage(Peer& peer) override {
    io_uring_sqe* entry = GetEntry();
    ::io_uring_prep_send(entry, peer.socket, message_, kMessageSize, MSG_NOSIGNAL);
    entry->flags |= IOSQE_CQE_SKIP_SUCCESS;
    entry->user_data = kSendTag;
  }

  io_uring ring_{};
  std::uint64_t wakeup_count_ = 0;
  const char message_[kMessageSize] = {};
};

}  // namespace

std::unique_ptr<Receiver> CreateUringReceiver(const Options& options,
                                              const std::vector<int>& sockets, std::size_t index) {
  return std::make_unique<UringReceiver>(options, sockets, index);
}

}  // namespace roofline
