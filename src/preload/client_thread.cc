#include "preload/client_thread.h"

#include <pthread.h>

#include "mount_protocol/private_descriptors.h"
#include "mount_protocol/system_call.h"

namespace stripeflow::preload {
namespace {

constexpr auto kConnectTimeout = 20s;
constexpr Duration kReconnectDelay = 10s;
constexpr std::size_t kMaxOpenFileCount = 4096;

}  // namespace

struct ClientThread::Call {
  enum class Phase : std::uint8_t { kQueued, kStarted, kDone };

  // Moves from kQueued to `next_phase`. Returns false if the other thread has already done so.
  bool Claim(Phase next_phase) {
    const std::scoped_lock lock(mutex);
    if (phase != Phase::kQueued) return false;
    phase = next_phase;
    return true;
  }
  void Finish(std::optional<Result<std::uint64_t>> outcome) {
    {
      const std::scoped_lock lock(mutex);
      result = std::move(outcome);
      phase = Phase::kDone;
    }
    finished.notify_one();
  }
  bool WaitFor(Duration timeout) {
    std::unique_lock lock(mutex);
    return finished.wait_for(lock, timeout, [this] { return phase == Phase::kDone; });
  }

  Transfer transfer;
  std::mutex mutex;
  std::condition_variable finished;
  Phase phase = Phase::kQueued;
  std::optional<Result<std::uint64_t>> result;
};

std::optional<Result<std::uint64_t>> ClientThread::Execute(Transfer transfer,
                                                           const Function<bool()>& should_cancel) {
  const auto call = std::make_shared<Call>();
  call->transfer = std::move(transfer);
  if (!Post([this, call] { StartCall(call); })) return std::nullopt;

  bool is_cancelled = false;
  while (!call->WaitFor(kInterruptPollInterval)) {
    if (is_cancelled || !should_cancel()) continue;
    if (call->Claim(Call::Phase::kDone)) return Status(ECANCELED, "cancelled before it started");
    is_cancelled = Post([this, call] {
      const auto entry = operations_.find(call);
      if (entry != operations_.end()) entry->second.Cancel();
    });
  }
  return std::move(call->result);
}

bool ClientThread::Post(Callback callback) {
  {
    const std::scoped_lock lock(mutex_);
    if (!is_started_) {
      const auto run = [](void* self) -> void* {
        static_cast<ClientThread*>(self)->Run();
        return nullptr;
      };
      pthread_t thread{};
      if (::pthread_create(&thread, nullptr, run, this) != 0) return false;
      ::pthread_detach(thread);
      is_started_ = true;
    }
    queue_.push_back(std::move(callback));
  }
  queue_changed_.notify_one();
  return true;
}

void ClientThread::Run() {
  ::pthread_setname_np(::pthread_self(), "sf-preload");
  has_private_descriptors_ = IsolateDescriptors();
  std::unique_lock lock(mutex_);
  while (true) {
    queue_changed_.wait(lock, [this] { return !queue_.empty(); });
    const std::deque<Callback> callbacks = std::exchange(queue_, {});
    lock.unlock();
    for (const Callback& callback : callbacks) callback();
    std::erase_if(operations_, [](const auto& entry) { return entry.second.IsDone(); });
    lock.lock();
  }
}

void ClientThread::StartCall(const std::shared_ptr<Call>& call) {
  const Transfer& transfer = call->transfer;
  const std::optional<File> file = OpenFile(transfer.file);
  if (!call->Claim(Call::Phase::kStarted)) return;
  if (!file) return call->Finish(std::nullopt);

  const CallOptions options{std::chrono::milliseconds(transfer.file->attachment.timeout_ms)};
  const auto on_done = [call](const Result<std::uint64_t>& result) { call->Finish(result); };
  operations_.emplace(
      call, transfer.is_write
                ? file->WriteAsync(MakeExtents<WriteExtent>(transfer.offset, transfer.buffers),
                                   options, on_done)
                : file->ReadAsync(MakeExtents<ReadExtent>(transfer.offset, transfer.buffers),
                                  options, on_done));
}

std::optional<File> ClientThread::OpenFile(const std::shared_ptr<const AttachedFile>& file) {
  const auto entry = files_.find(file);
  if (entry != files_.end()) return entry->second;
  const std::optional<Client> client = Connect(file->attachment);
  if (!client) return std::nullopt;
  const Result<File> opened = client->OpenHandle(file->attachment.file_handle);
  if (!opened.ok()) return std::nullopt;
  if (files_.size() >= kMaxOpenFileCount) files_.clear();
  const File fenced = opened->WithFence([file] { return !file->MayHaveLostLock(); });
  files_.emplace(file, fenced);
  return fenced;
}

std::optional<Client> ClientThread::Connect(const Attachment& attachment) {
  if (!has_private_descriptors_) return std::nullopt;
  Connection& connection = connections_by_ticket_[attachment.ticket];
  if (!connection.client && ReadBootClockNs() >= connection.retry_time_ns) {
    const Result<Client> client = Client::Connect({.meta_addresses = attachment.meta_addresses,
                                                   .ticket = attachment.ticket,
                                                   .timeout = kConnectTimeout});
    if (client.ok()) connection.client = *client;
    connection.retry_time_ns = ReadBootClockNs() + kReconnectDelay.count();
  }
  return connection.client;
}

}  // namespace stripeflow::preload
