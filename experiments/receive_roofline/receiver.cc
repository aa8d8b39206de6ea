#include "receiver.h"

#include <fcntl.h>
#include <isa-l/crc.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <utility>

namespace roofline {

void Require(bool is_ok, const char* operation) {
  if (is_ok) return;
  std::perror(operation);
  std::_Exit(1);
}

double ReadCpuSeconds(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

Receiver::Receiver(const Options& options, const std::vector<int>& sockets, std::size_t index)
    : options_(options), peers_(sockets.size()), wakeup_(::eventfd(0, EFD_CLOEXEC)) {
  for (std::size_t peer = 0; peer < sockets.size(); ++peer) peers_[peer].socket = sockets[peer];
  const std::size_t buffer_count = sockets.size() * options.units_per_call;
  const std::size_t pool_size = buffer_count * options.unit_size;
  void* pool =
      ::mmap(nullptr, pool_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  Require(pool != MAP_FAILED, "mmap");
  ::madvise(pool, pool_size, MADV_HUGEPAGE);
  pool_ = static_cast<char*>(pool);
  for (std::size_t count = buffer_count; count > 0; --count) {
    free_buffers_.push_back(pool_ + (count - 1) * options.unit_size);
  }
  if (!options.path.empty()) {
    const std::string path = options.path + "." + std::to_string(index);
    file_ = ::open(path.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_DIRECT, 0600);
    Require(file_ >= 0 && ::unlink(path.c_str()) == 0, path.c_str());
    Require(::fallocate(file_, 0, 0, static_cast<off_t>(options.file_size)) == 0, "fallocate");
  }
  disk_thread_ = std::thread([this] { WriteBatches(); });
}

Receiver::~Receiver() {
  {
    const std::lock_guard lock(mutex_);
    is_closing_ = true;
  }
  has_work_.notify_one();
  disk_thread_.join();
}

double Receiver::GetDiskThreadCpuSeconds() {
  clockid_t clock{};
  ::pthread_getcpuclockid(disk_thread_.native_handle(), &clock);
  return ReadCpuSeconds(clock);
}

iovec Receiver::GetReceiveBuffer(Peer& peer) {
  if (!peer.has_request) return {peer.request + peer.filled_size, kMessageSize - peer.filled_size};
  if (peer.unit == nullptr) {
    peer.unit = free_buffers_.back();
    free_buffers_.pop_back();
  }
  return {peer.unit + peer.filled_size, options_.unit_size - peer.filled_size};
}

void Receiver::OnReceived(Peer& peer, std::size_t size) {
  peer.filled_size += size;
  if (peer.filled_size < (peer.has_request ? options_.unit_size : kMessageSize)) return;
  peer.filled_size = 0;
  if (!std::exchange(peer.has_request, true)) {
    if (!options_.is_inline) SendMessage(peer);
    return;
  }
  ::crc32_iscsi(reinterpret_cast<unsigned char*>(peer.unit), static_cast<int>(options_.unit_size),
                0);
  received_units_.push_back({&peer, std::exchange(peer.unit, nullptr)});
  peer.has_request = ++peer.received_unit_count % options_.units_per_call != 0;
}

void Receiver::ExchangeUnits() {
  std::vector<Unit> durable_units;
  if (file_ < 0) {
    durable_units.swap(received_units_);
  } else {
    const std::lock_guard lock(mutex_);
    unwritten_units_.insert(unwritten_units_.end(), received_units_.begin(), received_units_.end());
    if (!received_units_.empty()) has_work_.notify_one();
    received_units_.clear();
    durable_units.swap(durable_units_);
  }
  for (const Unit& unit : durable_units) {
    free_buffers_.push_back(unit.data);
    if (++unit.peer->durable_unit_count % options_.units_per_call == 0) SendMessage(*unit.peer);
  }
  unit_count_ += durable_units.size();
}

void Receiver::WriteBatches() {
  std::size_t offset = 0;
  std::unique_lock lock(mutex_);
  while (true) {
    has_work_.wait(lock, [this] { return is_closing_ || !unwritten_units_.empty(); });
    if (is_closing_) return;
    const auto end = unwritten_units_.begin() + std::min<long>(unwritten_units_.size(), IOV_MAX);
    const std::vector<Unit> batch(unwritten_units_.begin(), end);
    unwritten_units_.erase(unwritten_units_.begin(), end);
    lock.unlock();

    std::vector<iovec> buffers;
    for (const Unit& unit : batch) buffers.push_back({unit.data, options_.unit_size});
    const std::size_t size = batch.size() * options_.unit_size;
    if (offset + size > options_.file_size) offset = 0;
    const ssize_t written_size = ::pwritev(file_, buffers.data(), static_cast<int>(buffers.size()),
                                           static_cast<off_t>(offset));
    Require(written_size == static_cast<ssize_t>(size) && ::fdatasync(file_) == 0, "write");
    offset += size;

    lock.lock();
    durable_units_.insert(durable_units_.end(), batch.begin(), batch.end());
    ::eventfd_write(wakeup_, 1);
  }
}

}  // namespace roofline
