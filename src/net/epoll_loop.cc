#include "net/epoll_loop.h"

#include <sodium.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>

#include "base/clock_offsets.h"
#include "base/system_clock.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxEventCount = 256;
// Callbacks that deferred callbacks defer run without another poll, up to this depth.
constexpr int kDeferredRoundCount = 4;

}  // namespace

Result<std::unique_ptr<EpollLoop>> EpollLoop::Create() {
  if (::sodium_init() < 0) return MakeError(EIO, "libsodium initialization failed");
  FileDescriptor epoll(::epoll_create1(EPOLL_CLOEXEC));
  if (!epoll.is_valid()) return MakeSystemError("epoll_create1");
  FileDescriptor wakeup(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!wakeup.is_valid()) return MakeSystemError("eventfd");
  std::unique_ptr<EpollLoop> loop(new EpollLoop(std::move(epoll), std::move(wakeup)));
  // Each write to an eventfd is a new edge, so the counter never needs to be read.
  SF_RETURN_IF_ERROR(loop->Watch(loop->wakeup_.get(), EPOLLIN | EPOLLET,
                                 [self = loop.get()](std::uint32_t) { self->TakePosted(); }));
  return loop;
}

EpollLoop::EpollLoop(FileDescriptor epoll, FileDescriptor wakeup)
    : epoll_(std::move(epoll)), wakeup_(std::move(wakeup)) {
  std::uint64_t seed = 0;
  ::randombytes_buf(&seed, sizeof(seed));
  random_.seed(seed);
}

EpollLoop::~EpollLoop() {
  // A callback's captures may call this loop from their destructors.
  while (!deferred_.empty() || !timers_.empty() || !posted_.empty()) {
    timer_expiries_.clear();
    const auto timers = std::exchange(timers_, {});
    const auto deferred = std::exchange(deferred_, {});
    const auto posted = std::exchange(posted_, {});
  }
}

void EpollLoop::Run() {
  while (!is_stopping_) RunOnce();
  is_stopping_ = false;
}

void EpollLoop::Stop() {
  Post([this] { is_stopping_ = true; });
}

Duration EpollLoop::GetWaitTime() const {
  const Duration time(wait_time_ns_.load());
  return time < 0s ? time + Now().time_since_epoch() : time;
}

void EpollLoop::RunOnce() {
  PollDescriptors(/*may_wait=*/true);
  RunTimers();
  RunDeferred();
}

void EpollLoop::RunReadyEvents() {
  PollDescriptors(/*may_wait=*/false);
  RunQueuedCallbacks();
}

void EpollLoop::RunQueuedCallbacks() {
  TakePosted();
  RunDeferred();
  if (!deferred_.empty()) ::eventfd_write(wakeup_.get(), 1);
}

void EpollLoop::PollDescriptors(bool may_wait) {
  int timeout_ms = -1;
  if (!may_wait || !deferred_.empty()) {
    timeout_ms = 0;
  } else if (!timers_.empty()) {
    const TimePoint now = Now();
    const Duration delay =
        std::clamp<TimePoint>(timers_.begin()->first.first, now, now + 60s) - now;
    timeout_ms = static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(delay).count());
  }
  std::array<epoll_event, kMaxEventCount> events;
  if (timeout_ms != 0) wait_time_ns_ -= Now().time_since_epoch().count();
  int event_count = 0;
  const auto poll = [&](int poll_timeout_ms) {
    event_count = ::epoll_wait(epoll_.get(), events.data(), events.size(), poll_timeout_ms);
    return event_count != 0;
  };
  if (spinner_ && timeout_ms != 0) spinner_([&] { return poll(0); });
  if (event_count == 0) poll(timeout_ms);
  SF_CHECK(event_count >= 0 || errno == EINTR);
  if (timeout_ms != 0) wait_time_ns_ += Now().time_since_epoch().count();
  for (int index = 0; index < event_count; ++index) {
    const WatchId id = events[index].data.u64;
    const auto watch = watches_.find(id);
    if (watch == watches_.end()) continue;
    const std::shared_ptr<EventHandler> handler = watch->second;
    (*handler)(events[index].events);
  }
}

void EpollLoop::RunTimers() {
  if (timers_.empty()) return;
  const TimePoint now = Now();
  const TimerId last_id = last_id_;
  while (!timers_.empty()) {
    const auto [expiry, id] = timers_.begin()->first;
    if (expiry > now || id > last_id) return;
    timer_expiries_.erase(id);
    timers_.extract(timers_.begin()).mapped()();
  }
}

void EpollLoop::RunDeferred() {
  for (int round = 0; round < kDeferredRoundCount; ++round) {
    for (std::size_t count = deferred_.size(); count > 0; --count) {
      const Callback callback = std::move(deferred_.front());
      deferred_.pop_front();
      callback();
    }
  }
}

void EpollLoop::TakePosted() {
  const std::lock_guard lock(posted_mutex_);
  for (Callback& callback : posted_) deferred_.push_back(std::move(callback));
  posted_.clear();
}

Result<EpollLoop::WatchId> EpollLoop::Watch(int descriptor, std::uint32_t epoll_events,
                                            EventHandler handler) {
  const WatchId id = ++last_id_;
  epoll_event event{.events = epoll_events, .data = {.u64 = id}};
  if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
    return MakeSystemError("epoll_ctl");
  }
  watches_.emplace(id, std::make_shared<EventHandler>(std::move(handler)));
  return id;
}

void EpollLoop::Unwatch(int descriptor, WatchId id) {
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  const auto watch = watches_.extract(id);
}

TimePoint EpollLoop::Now() const { return TimePoint(ReadClock(CLOCK_BOOTTIME)); }

std::int64_t EpollLoop::GetUnixTimeNs() const {
  return ReadClock(CLOCK_REALTIME).count() + GetInjectedClockOffsetNs();
}

void EpollLoop::Defer(Callback callback) { deferred_.push_back(std::move(callback)); }

void EpollLoop::Post(Callback callback) {
  // The write is under the lock because the callback may end the loop's lifetime.
  const std::lock_guard lock(posted_mutex_);
  posted_.push_back(std::move(callback));
  if (posted_.size() == 1) ::eventfd_write(wakeup_.get(), 1);
}

EventLoop::TimerId EpollLoop::StartTimer(TimePoint expiry, Callback callback) {
  const TimerId id = ++last_id_;
  timers_.emplace(std::pair(expiry, id), std::move(callback));
  timer_expiries_.emplace(id, expiry);
  return id;
}

void EpollLoop::CancelTimer(TimerId id) {
  const auto expiry = timer_expiries_.extract(id);
  if (!expiry) return;
  const auto timer = timers_.extract(std::pair(expiry.mapped(), id));
}

std::uint64_t EpollLoop::GenerateRandom() { return random_(); }

void EpollLoop::FillSecureRandom(MutableByteView bytes) {
  ::randombytes_buf(bytes.data(), bytes.size());
}

}  // namespace stripeflow
