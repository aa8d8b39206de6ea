#include "check/worker_process.h"

#include <poll.h>
#include <sys/socket.h>

#include <csignal>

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

}  // namespace

WorkerProcess::WorkerProcess(std::vector<std::string> arguments, Duration hang_timeout)
    : arguments_(std::move(arguments)), hang_timeout_(hang_timeout) {}

WorkerProcess::~WorkerProcess() {
  if (socket_.is_valid()) Stop();
}

Outcome WorkerProcess::Execute(const Call& call) {
  if (!socket_.is_valid()) {
    if (const Status status = Start(); !status.ok()) return {status.code(), status.message()};
  }
  Result<Outcome> outcome = Exchange(call);
  if (outcome.ok()) return std::move(*outcome);
  const Outcome exit_outcome = Stop();
  return outcome.status().code() == EDEADLK ? Outcome{EDEADLK, outcome.status().message()}
                                            : exit_outcome;
}

void WorkerProcess::SendSignal(int signal) {
  const std::lock_guard lock(mutex_);
  if (pid_ == 0) return;
  is_killed_ = is_killed_ || signal == SIGKILL;
  ::kill(pid_, signal);
}

Status WorkerProcess::Start() {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return MakeSystemError("socketpair");
  }
  FileDescriptor own_socket(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  const std::lock_guard lock(mutex_);
  SF_ASSIGN_OR_RETURN(pid_, SpawnProcess(arguments_, child_socket.get()));
  is_killed_ = false;
  socket_ = std::move(own_socket);
  return {};
}

Result<Outcome> WorkerProcess::Exchange(const Call& call) {
  SF_RETURN_IF_ERROR(SendMessage(socket_.get(), call));
  const auto limit_ms = std::min<std::uint64_t>(call.timeout_ms + hang_timeout_ / 1ms, INT32_MAX);
  pollfd request{.fd = socket_.get(), .events = POLLIN};
  if (TEMP_FAILURE_RETRY(::poll(&request, 1, static_cast<int>(limit_ms))) == 0) {
    return MakeError(EDEADLK, "a call with timeout_ms={} has not returned after {} ms",
                     call.timeout_ms, limit_ms);
  }
  return ReceiveMessage<Outcome>(socket_.get());
}

Outcome WorkerProcess::Stop() {
  std::unique_lock lock(mutex_);
  const pid_t pid = std::exchange(pid_, 0);
  const bool is_killed = is_killed_;
  lock.unlock();
  socket_ = FileDescriptor();
  ::kill(pid, SIGKILL);
  const int status = WaitForProcess(pid);
  if (is_killed) return {kWorkerKilledError, "the worker was killed"};
  return {ECHILD, fmt::format("the worker exited with wait status {:#x}", status)};
}

Status ServeCalls(Executor& executor) {
  while (true) {
    const Result<Call> call = ReceiveMessage<Call>(STDIN_FILENO);
    if (!call.ok()) return call.status().code() == EPIPE ? Status() : call.status();
    SF_RETURN_IF_ERROR(SendMessage(STDIN_FILENO, executor.Execute(*call)));
  }
}

}  // namespace stripeflow::check
