#include "cli/service_log.h"

#include <spdlog/details/log_msg_buffer.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>

#include "base/event_loop.h"
#include "base/text_file.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxMessageCount = 4096;
constexpr Duration kWriteTimeout = 100ms;

// spdlog's own sink would block while it holds the lock of `stderr`, which the process's exit
// needs.
class StandardErrorSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t text;
    formatter_->format(message, text);
    WriteFully(STDERR_FILENO, AsBytes({text.data(), text.size()}));
  }
  void flush_() override {}
};

// Writes on a thread of its own. Unlike spdlog's asynchronous logger, it waits for each message
// while the destination keeps up, so a crash loses none, and it does not delay the process's exit.
class TimeoutSink final : public spdlog::sinks::sink {
 public:
  explicit TimeoutSink(spdlog::sink_ptr destination) : destination_(std::move(destination)) {}

  void log(const spdlog::details::log_msg& message) override {
    // A child process lacks the thread.
    if (::getpid() != process_id_) return destination_->log(message);
    std::unique_lock lock(mutex_);
    if (messages_.size() >= kMaxMessageCount) {
      ++dropped_count_;
      return;
    }
    messages_.emplace_back(message);
    state_changed_.notify_all();
    if (is_blocked_) return;
    const std::uint64_t end_count = written_count_ + messages_.size();
    if (!state_changed_.wait_for(lock, kWriteTimeout, [&] { return written_count_ >= end_count; }))
      is_blocked_ = true;
  }
  void flush() override {}
  void set_pattern(const std::string& pattern) override { destination_->set_pattern(pattern); }
  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override {
    destination_->set_formatter(std::move(formatter));
  }

  [[noreturn]] void WriteMessages() {
    std::unique_lock lock(mutex_);
    while (true) {
      state_changed_.wait(lock, [this] { return !messages_.empty(); });
      const spdlog::details::log_msg_buffer& message = messages_.front();
      lock.unlock();
      destination_->log(message);
      lock.lock();
      if (messages_.size() == 1 && dropped_count_ != 0) {
        const std::string text = fmt::format("dropped {} messages while the log was blocked",
                                             std::exchange(dropped_count_, 0));
        messages_.emplace_back(
            spdlog::details::log_msg(message.logger_name, spdlog::level::warn, text));
      }
      messages_.pop_front();
      ++written_count_;
      if (messages_.empty()) is_blocked_ = false;
      state_changed_.notify_all();
    }
  }

 private:
  const spdlog::sink_ptr destination_;
  const pid_t process_id_ = ::getpid();
  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::deque<spdlog::details::log_msg_buffer> messages_;
  std::uint64_t written_count_ = 0;
  std::uint64_t dropped_count_ = 0;
  bool is_blocked_ = false;  // From a timeout until the queue is empty.
};

}  // namespace

void SetServiceLog(const std::string& name, spdlog::sink_ptr destination) {
  const auto sink = std::make_shared<TimeoutSink>(std::move(destination));
  // The thread inherits the mask. It must not take a signal that another thread will wait for.
  sigset_t all_signals;
  sigset_t old_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &old_signals);
  std::thread writer([sink] { sink->WriteMessages(); });
  ::pthread_sigmask(SIG_SETMASK, &old_signals, nullptr);
  ::pthread_setname_np(writer.native_handle(), "sf-log");
  writer.detach();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(name, sink));
}

void SetServiceLog(const std::string& name) {
  SetServiceLog(name, std::make_shared<StandardErrorSink>());
}

}  // namespace stripeflow
