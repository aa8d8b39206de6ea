#include "api/client_state.h"

#include <sched.h>

#include <algorithm>
#include <cstdlib>

#include "config/client_config.h"
#include "config/units.h"
#include "net/tcp_network.h"

namespace stripeflow::internal {
namespace {

// Keeps deadlines far from overflow.
Duration ClampTimeout(std::chrono::milliseconds timeout) {
  return std::clamp<std::chrono::milliseconds>(timeout, 0ms, std::chrono::years(10));
}

std::size_t GetDefaultThreadCount() {
  cpu_set_t cpus;
  // The call fails if the host has more CPUs than the set can hold.
  const bool is_known = ::sched_getaffinity(0, sizeof(cpus), &cpus) == 0;
  return std::clamp(is_known ? CPU_COUNT(&cpus) / 2 : CPU_SETSIZE, 1, 8);
}

// Returns `option` if it is set, otherwise the environment variable `name`, otherwise `fallback`.
Result<std::uint64_t> ResolveSetting(std::optional<std::uint64_t> option, const char* name,
                                     std::uint64_t fallback, std::uint64_t minimum,
                                     std::uint64_t maximum) {
  const char* text = std::getenv(name);
  if (!option && text != nullptr) {
    const Result<std::uint64_t> parsed = ParseUnsigned(text);
    if (!parsed.ok()) return parsed.status().WithContext(name);
    option = *parsed;
  }
  const std::uint64_t value = option.value_or(fallback);
  if (value >= minimum && value <= maximum) return value;
  return MakeError(EINVAL, "{}={} is not between {} and {}", name, value, minimum, maximum);
}

Status ResolveTuning(const ClientOptions& options, IoThreadOptions& resolved) {
  EngineOptions& engine = resolved.engine;
  SF_ASSIGN_OR_RETURN(resolved.max_thread_count,
                      ResolveSetting(options.max_thread_count, "STRIPEFLOW_MAX_THREAD_COUNT",
                                     GetDefaultThreadCount(), 1, 64));
  SF_ASSIGN_OR_RETURN(engine.max_slice_count,
                      ResolveSetting(options.max_slice_count, "STRIPEFLOW_MAX_SLICE_COUNT",
                                     engine.max_slice_count, 1, 256));
  SF_ASSIGN_OR_RETURN(
      engine.avoids_stragglers,
      ResolveSetting(options.avoids_stragglers, "STRIPEFLOW_AVOIDS_STRAGGLERS", 1, 0, 1));
  return {};
}

Result<ClientConfig> ResolveConfig(const ClientOptions& options) {
  ClientConfig config;
  if (!options.config_path.empty() || options.meta_addresses.empty()) {
    SF_ASSIGN_OR_RETURN(config, LoadClientConfig(options.config_path));
  }
  if (!options.meta_addresses.empty()) config.meta_addresses = options.meta_addresses;
  if (!options.key_file.empty()) config.key_file = options.key_file;
  if (options.timeout) config.timeout = ClampTimeout(*options.timeout);
  for (const std::string& address : config.meta_addresses) {
    SF_RETURN_IF_ERROR(ValidateAddress(address));
  }
  return config;
}

Result<Credentials> LoadCredentials(const ClientConfig& config) {
  if (config.key_file.empty()) return MakeError(EINVAL, "key_file is not set");
  SF_ASSIGN_OR_RETURN(const SecretKey key, ReadKeyFile(config.key_file));
  return Credentials{.secret = key};
}

}  // namespace

Result<std::shared_ptr<ClientState>> ClientState::Create(const ClientOptions& options) {
  SF_ASSIGN_OR_RETURN(const ClientConfig config, ResolveConfig(options));
  IoThreadOptions thread_options{.meta_addresses = config.meta_addresses};
  SF_ASSIGN_OR_RETURN(thread_options.credentials, LoadCredentials(config));
  SF_RETURN_IF_ERROR(ResolveTuning(options, thread_options));
  SF_ASSIGN_OR_RETURN(std::unique_ptr<IoThread> thread, IoThread::Create(thread_options));
  return std::shared_ptr<ClientState>(
      new ClientState(std::move(thread), config.timeout.value_or(kDefaultCallTimeout),
                      options.accepts_lost_size),
      Destroy);
}

Task<Result<std::uint64_t>> ReturnOnSuccess(Task<Status> task, std::uint64_t value) {
  SF_CO_RETURN_IF_ERROR(co_await task);
  co_return value;
}

void ClientState::Destroy(ClientState* state) {
  // A forked child has no I/O thread to join, and shares the epoll instance with its parent.
  if (!state->CheckProcess().ok()) return;
  if (IoThread::IsCurrent()) {
    // A completion handler released the last handle, and a thread cannot join itself.
    std::thread([state] { delete state; }).detach();
  } else {
    delete state;
  }
}

Status ClientState::CheckProcess() const {
  return process_id_ == ::getpid() ? Status() : MakeForkError();
}

TimePoint ClientState::GetDeadline(const CallOptions& options) const {
  return thread_->loop().Now() + (options.timeout ? ClampTimeout(*options.timeout) : timeout_);
}

Operation ClientState::Start(IoThread::Job job, CompletionHandler on_done, FileId written_file) {
  if (Status status = CheckProcess(); !status.ok()) {
    return MakeFailedOperation(std::move(status), std::move(on_done));
  }
  return thread_->Start(std::move(job), std::move(on_done), written_file);
}

}  // namespace stripeflow::internal
