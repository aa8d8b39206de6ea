// Connects two multi-queue TUN devices and delays every packet, for kernels without netem. TCP runs
// end to end across it.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <map>
#include <thread>

#include "base/event_loop.h"
#include "base/file_descriptor.h"
#include "base/result.h"

namespace stripeflow {
namespace {

// A segmentation offload's packet and its virtio header.
constexpr std::size_t kMaxPacketSize = 68 * kKiB;
// For each queue and direction. Further packets wait in the device, which drops them when full.
constexpr std::size_t kMaxPacketCount = 4096;

// sizeof(virtio_net_hdr), whose header does not compile as C++.
constexpr std::size_t kVirtioHeaderSize = 10;

struct Delays {
  Duration packet{};
  Duration syn{};  // For the packets that open a TCP connection.
};

bool IsSyn(ByteView packet) {
  iphdr ip{};
  tcphdr tcp{};
  std::memcpy(&ip, &packet[kVirtioHeaderSize], sizeof(ip));
  std::memcpy(&tcp, &packet[kVirtioHeaderSize + 4 * ip.ihl], sizeof(tcp));
  return ip.version == 4 && ip.protocol == IPPROTO_TCP && tcp.syn != 0 && tcp.ack == 0;
}

Result<FileDescriptor> OpenQueue(const std::string& device) {
  FileDescriptor descriptor(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR | IFF_MULTI_QUEUE;
  if (!descriptor.is_valid() || ::ioctl(descriptor.get(), TUNSETIFF, &request) != 0 ||
      ::ioctl(descriptor.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) != 0) {
    const int code = errno;
    return MakeSystemError("cannot open TUN device " + device, code);
  }
  return descriptor;
}

// Moves the packets of one queue in one direction.
class Forwarder {
 public:
  Forwarder(int source, int target, Delays delays)
      : source_(source), target_(target), delays_(delays) {}

  [[noreturn]] void Run() {
    for (;;) {
      const bool has_received = packets_.size() < kMaxPacketCount && ReceivePacket();
      SendDuePackets();
      if (!has_received) WaitForWork();
    }
  }

 private:
  struct Packet {
    ByteVector buffer;
    std::size_t size = 0;
  };

  static TimePoint GetTime() { return std::chrono::steady_clock::now(); }

  bool ReceivePacket() {
    if (free_buffers_.empty()) free_buffers_.emplace_back(kMaxPacketSize);
    const ssize_t size = ::read(source_, free_buffers_.back().data(), kMaxPacketSize);
    if (size <= 0) return false;
    const Duration delay = IsSyn(free_buffers_.back()) ? delays_.syn : delays_.packet;
    packets_.emplace(GetTime() + delay,
                     Packet{std::move(free_buffers_.back()), static_cast<std::size_t>(size)});
    free_buffers_.pop_back();
    return true;
  }

  // A packet for a device that is down is lost.
  void SendDuePackets() {
    while (!packets_.empty() && packets_.begin()->first <= GetTime()) {
      Packet packet = std::move(packets_.extract(packets_.begin()).mapped());
      [[maybe_unused]] const ssize_t size = ::write(target_, packet.buffer.data(), packet.size);
      free_buffers_.push_back(std::move(packet.buffer));
    }
  }

  void WaitForWork() const {
    const Duration delay =
        packets_.empty() ? 1s : std::max(packets_.begin()->first - GetTime(), Duration());
    const timespec timeout{.tv_sec = delay / 1s, .tv_nsec = (delay % 1s).count()};
    pollfd source{.fd = source_, .events = POLLIN};
    ::ppoll(&source, packets_.size() < kMaxPacketCount ? 1 : 0, &timeout, nullptr);
  }

  const int source_;
  const int target_;
  const Delays delays_;
  std::multimap<TimePoint, Packet> packets_;  // By due time.
  std::vector<ByteVector> free_buffers_;
};

// Returns only on an error.
Status RunDelayLine(const std::vector<std::string>& devices, Delays delays, unsigned queue_count) {
  ::prctl(PR_SET_TIMERSLACK, 1000);
  std::vector<FileDescriptor> queues;
  for (unsigned index = 0; index < 2 * queue_count; ++index) {
    SF_ASSIGN_OR_RETURN(FileDescriptor queue, OpenQueue(devices[index % 2]));
    queues.push_back(std::move(queue));
  }
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < queues.size(); ++index) {
    threads.emplace_back(&Forwarder::Run,
                         Forwarder(queues[index].get(), queues[index ^ 1].get(), delays));
  }
  return {};
}

}  // namespace
}  // namespace stripeflow

int main(int argc, char** argv) {
  CLI::App application("Create two TUN devices and forward packets between them after a delay.");
  std::vector<std::string> devices;
  unsigned delay_us = 1000;
  unsigned syn_delay_ms = 0;
  unsigned queue_count = 2;
  application.add_option("devices", devices, "Names of the two devices")->expected(2)->required();
  application.add_option("--delay-us", delay_us, "Delay in each direction");
  application.add_option("--syn-delay-ms", syn_delay_ms, "Further delay of each SYN");
  application.add_option("--queue-count", queue_count, "Threads for each direction")
      ->check(CLI::Range(1, 16));
  CLI11_PARSE(application, argc, argv);
  const std::chrono::microseconds delay(delay_us);
  const stripeflow::Status status = stripeflow::RunDelayLine(
      devices, {delay, delay + std::chrono::milliseconds(syn_delay_ms)}, queue_count);
  fmt::print(stderr, "delay_line: {}\n", status.message());
  return 1;
}
