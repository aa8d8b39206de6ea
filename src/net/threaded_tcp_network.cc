#include "net/threaded_tcp_network.h"

#include <sys/epoll.h>

#include "base/system_clock.h"
#include "base/thread_pool.h"
#include "net/tcp_network.h"
#include "net/tcp_socket.h"

namespace stripeflow {
namespace {

// A saturated loop gets help quickly, and a pause between two commits does not end the help.
constexpr Duration kStartSampleTime = 20ms;
constexpr Duration kStopSampleTime = 100ms;

// While there is no thread, the main loop watches the epoll descriptor of the socket loop.
class TcpNetworkThread final : public NetworkThread {
 public:
  TcpNetworkThread(EpollLoop& main_loop, std::unique_ptr<EpollLoop> loop,
                   const NetworkThreadOptions& options)
      : main_loop_(main_loop), loop_(std::move(loop)), options_(options) {}
  ~TcpNetworkThread() override { Stop(); }

  Status AttachToMainLoop() {
    StartSample();
    SF_ASSIGN_OR_RETURN(watch_,
                        main_loop_.Watch(loop_->descriptor(), EPOLLIN, [this](std::uint32_t) {
                          loop_->RunReadyEvents();
                          StartThreadIfSaturated();
                        }));
    return {};
  }

  EventLoop& loop() override { return *loop_; }
  bool is_running() const override { return is_running_; }

  void Dispatch(Callback callback) override {
    if (is_running_) return loop_->Post(std::move(callback));
    callback();
    loop_->RunQueuedCallbacks();
  }

  void TransferSocket(std::unique_ptr<Socket> socket, Network::AcceptHandler on_arrival) override {
    auto moved = std::make_unique<TcpSocket>(*loop_, socket->GetPeerAddress());
    Dispatch([moved = std::move(moved), descriptor = static_cast<TcpSocket&>(*socket).Detach(),
              on_arrival = std::move(on_arrival)]() mutable {
      moved->Attach(std::move(descriptor));
      on_arrival(std::move(moved));
    });
  }

  void Stop() override {
    DetachFromMainLoop();
    sample_timer_.Cancel();
    if (is_running_) loop_->Stop();
    thread_.reset();
  }

 private:
  void DetachFromMainLoop() {
    if (watch_ != 0) main_loop_.Unwatch(loop_->descriptor(), std::exchange(watch_, 0));
  }

  // The CPU time of the main loop and of all network threads, which have similar loads. Elapsed
  // time would count the waits for a core, which more threads only lengthen.
  Duration GetCpuTime() {
    const Duration thread_time = is_running_ ? thread_->GetCpuTime() : Duration();
    return ReadClock(CLOCK_THREAD_CPUTIME_ID) +
           static_cast<int>(options_.thread_count) * thread_time;
  }
  void StartSample() {
    sample_start_time_ = main_loop_.Now();
    sample_cpu_time_ = GetCpuTime();
  }
  // Returns the percentage of one core that was used since the start of the sample.
  std::int64_t FinishSample() {
    const TimePoint start_time = sample_start_time_;
    const Duration start_cpu_time = sample_cpu_time_;
    StartSample();
    return 100 * (sample_cpu_time_ - start_cpu_time) / (sample_start_time_ - start_time);
  }

  void StartThreadIfSaturated() {
    if (main_loop_.Now() - sample_start_time_ < kStartSampleTime) return;
    // If the system refuses a thread, the main loop keeps the sockets.
    if (FinishSample() < options_.start_percent || !thread_->EnsureThread().ok()) return;
    StartThread();
  }

  void StartThread() {
    DetachFromMainLoop();
    is_running_ = true;
    thread_->Run([this] { loop_->Run(); }, [this] { ResumeOnMainLoop(); });
    StartSample();
    ScheduleLoadCheck();
  }

  void ScheduleLoadCheck() {
    sample_timer_.StartAfter(kStopSampleTime, [this] {
      if (FinishSample() < options_.stop_percent) return loop_->Stop();
      ScheduleLoadCheck();
    });
  }

  void ResumeOnMainLoop() {
    is_running_ = false;
    // Callbacks that were posted while the thread was stopping precede all later ones.
    loop_->RunQueuedCallbacks();
    if (!AttachToMainLoop().ok()) StartThread();
  }

  EpollLoop& main_loop_;
  const std::unique_ptr<EpollLoop> loop_;
  const NetworkThreadOptions options_;
  EpollLoop::WatchId watch_ = 0;
  bool is_running_ = false;
  TimePoint sample_start_time_;
  Duration sample_cpu_time_{};
  Timer sample_timer_{main_loop_};
  std::optional<ThreadPool> thread_{std::in_place, main_loop_, "sf-network", 1};
};

class ThreadedTcpNetwork final : public Network {
 public:
  ThreadedTcpNetwork(EpollLoop& loop, const NetworkThreadOptions& options)
      : loop_(loop), network_(CreateTcpNetwork(loop)), options_(options) {}

  Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                           AcceptHandler on_accept) override {
    return network_->Listen(address, std::move(on_accept));
  }
  Result<std::unique_ptr<Socket>> Connect(const std::string& address) override {
    return network_->Connect(address);
  }

  Result<std::vector<std::unique_ptr<NetworkThread>>> CreateThreads() override {
    std::vector<std::unique_ptr<NetworkThread>> threads;
    while (options_.thread_count > 1 && threads.size() < options_.thread_count) {
      SF_ASSIGN_OR_RETURN(std::unique_ptr<EpollLoop> loop, EpollLoop::Create());
      auto thread = std::make_unique<TcpNetworkThread>(loop_, std::move(loop), options_);
      SF_RETURN_IF_ERROR(thread->AttachToMainLoop());
      threads.push_back(std::move(thread));
    }
    return threads;
  }

 private:
  EpollLoop& loop_;
  const std::unique_ptr<Network> network_;
  const NetworkThreadOptions options_;
};

}  // namespace

std::unique_ptr<Network> CreateThreadedTcpNetwork(EpollLoop& loop, NetworkThreadOptions options) {
  return std::make_unique<ThreadedTcpNetwork>(loop, options);
}

}  // namespace stripeflow
