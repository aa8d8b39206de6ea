#include "check/worker_process.h"

#include <poll.h>
#include <sys/socket.h>

#include <csignal>
#include <future>

#include "check/child_process.h"

namespace stripeflow::check {
namespace {

constexpr std::uint64_t kMaxMessageSize = 64 * kMiB;

// Transfers all of `bytes` with `transfer`, which is send or recv.
template <typename Byte, typename Transfer>
Status TransferFully(int socket, std::span<Byte> bytes, Transfer transfer) {
  while (!bytes.empty()) {
    const ssize_t count = transfer(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) return MakeSystemError("worker socket", count == 0 ? EPIPE : errno);
    bytes = bytes.subspan(count);
  }
  return {};
}

template <typename Message>
Status SendMessage(int socket, const Message& message) {
  const ByteVector bytes = Encode(message);
  const std::uint64_t size = bytes.size();
  SF_RETURN_IF_ERROR(TransferFully(socket, ByteView(std::as_bytes(std::span(&size, 1))), ::send));
  return TransferFully(socket, ByteView(bytes), ::send);
}

template <typename Message>
Result<Message> ReceiveMessage(int socket) {
  std::uint64_t size = 0;
  SF_RETURN_IF_ERROR(TransferFully(socket, std::as_writable_bytes(std::span(&size, 1)), ::recv));
  if (size > kMaxMessageSize) return MakeError(EPROTO, "message size={} is too large", size);
  ByteVector bytes(size);
  SF_RETURN_IF_ERROR(TransferFully(socket, std::span(bytes), ::recv));
  return Decode<Message>(bytes);
}

Result<Outcome> Exchange(int socket, const Call& call, Duration hang_timeout) {
  SF_RETURN_IF_ERROR(SendMessage(socket, call));
  const auto limit_ms = std::min<std::uint64_t>(call.timeout_ms + hang_timeout / 1ms, INT32_MAX);
  pollfd request{.fd = socket, .events = POLLIN};
  if (TEMP_FAILURE_RETRY(::poll(&request, 1, static_cast<int>(limit_ms))) == 0) {
    return MakeError(EDEADLK, "a call with timeout_ms={} has not returned after {} ms",
                     call.timeout_ms, limit_ms);
  }
  return ReceiveMessage<Outcome>(socket);
}

Status ServeSocket(Executor& executor, int socket) {
  while (true) {
    const Result<Call> call = ReceiveMessage<Call>(socket);
    if (!call.ok()) return call.status().code() == EPIPE ? Status() : call.status();
    SF_RETURN_IF_ERROR(SendMessage(socket, executor.Execute(*call)));
  }
}

}  // namespace

// One run of the process, which is killed on destruction. Thread-safe after Start.
class WorkerProcess::Child {
 public:
  ~Child() {
    if (pid_ != 0) Stop();
  }

  Status Start(const std::vector<std::string>& arguments, std::size_t thread_count) {
    std::vector<FileDescriptor> child_sockets;
    while (child_sockets.size() < thread_count) {
      std::array<int, 2> sockets{};
      if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
        return MakeSystemError("socketpair");
      }
      idle_sockets_.emplace_back(sockets[0]);
      child_sockets.emplace_back(sockets[1]);
    }
    SF_ASSIGN_OR_RETURN(pid_, SpawnProcess(arguments, child_sockets));
    return {};
  }

  Outcome Execute(const Call& call, Duration hang_timeout) {
    FileDescriptor socket = TakeIdleSocket();
    Result<Outcome> outcome = Exchange(socket.get(), call, hang_timeout);
    ReturnIdleSocket(std::move(socket));
    if (outcome.ok()) return std::move(*outcome);
    if (outcome.status().code() != EDEADLK) return Stop();
    SendSignal(SIGKILL);
    Stop();
    return {EDEADLK, outcome.status().message()};
  }

  void SendSignal(int signal) {
    const std::lock_guard lock(mutex_);
    if (exit_outcome_) return;
    is_killed_ = is_killed_ || signal == SIGKILL;
    ::kill(pid_, signal);
  }

  bool HasExited() {
    const std::lock_guard lock(mutex_);
    return exit_outcome_.has_value();
  }

 private:
  FileDescriptor TakeIdleSocket() {
    const std::lock_guard lock(mutex_);
    SF_CHECK(!idle_sockets_.empty());
    FileDescriptor socket = std::move(idle_sockets_.back());
    idle_sockets_.pop_back();
    return socket;
  }

  void ReturnIdleSocket(FileDescriptor socket) {
    const std::lock_guard lock(mutex_);
    idle_sockets_.push_back(std::move(socket));
  }

  // Returns the outcome of the calls that were in progress, once no thread of the process is left
  // to continue one.
  Outcome Stop() {
    const std::lock_guard lock(mutex_);
    if (exit_outcome_) return *exit_outcome_;
    ::kill(pid_, SIGKILL);
    const int status = WaitForProcess(pid_);
    exit_outcome_ =
        is_killed_
            ? Outcome{kWorkerKilledError, "the worker was killed"}
            : Outcome{ECHILD, fmt::format("the worker exited with wait status {:#x}", status)};
    return *exit_outcome_;
  }

  pid_t pid_ = 0;
  std::mutex mutex_;
  std::vector<FileDescriptor> idle_sockets_;
  bool is_killed_ = false;
  std::optional<Outcome> exit_outcome_;
};

WorkerProcess::WorkerProcess(std::vector<std::string> arguments, std::size_t thread_count,
                             Duration hang_timeout)
    : arguments_(std::move(arguments)), thread_count_(thread_count), hang_timeout_(hang_timeout) {}

Outcome WorkerProcess::Execute(const Call& call) {
  const Result<std::shared_ptr<Child>> child = GetRunningChild();
  if (!child.ok()) return {child.status().code(), child.status().message()};
  return (*child)->Execute(call, hang_timeout_);
}

void WorkerProcess::SendSignal(int signal) {
  const std::lock_guard lock(mutex_);
  if (child_) child_->SendSignal(signal);
}

Result<std::shared_ptr<WorkerProcess::Child>> WorkerProcess::GetRunningChild() {
  const std::lock_guard lock(mutex_);
  if (child_ && !child_->HasExited()) return child_;
  auto child = std::make_shared<Child>();
  SF_RETURN_IF_ERROR(child->Start(arguments_, thread_count_));
  return child_ = std::move(child);
}

Status ServeCalls(Executor& executor, std::size_t thread_count) {
  std::vector<std::future<Status>> results;
  for (int socket = kFirstInheritedDescriptor; results.size() < thread_count; ++socket) {
    results.push_back(std::async(std::launch::async, ServeSocket, std::ref(executor), socket));
  }
  for (std::future<Status>& result : results) SF_RETURN_IF_ERROR(result.get());
  return {};
}

}  // namespace stripeflow::check
