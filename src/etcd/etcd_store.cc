#include "etcd/etcd_store.h"

#include <absl/synchronization/mutex.h>
#include <etcd_kv.pb.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/grpcpp.h>

#include <thread>

#include "base/failover.h"
#include "base/scope_exit.h"
#include "base/text_file.h"
#include "base/tsan_suppressions.h"
#include "etcd/certificates.h"
#include "net/tcp_network.h"
#include "protocol/meta_types.h"

namespace stripeflow {
namespace {

constexpr const char* kTransactionMethod = "/etcdserverpb.KV/Txn";
constexpr Duration kHedgeDelay = 400ms;
// A follower loses the proposals that it forwards to a dead leader, and reports that 7 s later.
constexpr Duration kFirstAttemptTimeout = 1s;
constexpr Duration kTransactionTimeout = 12s;

void EncodeRange(const KeyRange& range, etcd::Range& output) {
  output.set_key(range.key);
  output.set_range_end(range.end);
}

grpc::ByteBuffer EncodeTransaction(const Transaction& transaction) {
  etcd::TransactionRequest request;
  for (const Comparison& comparison : transaction.comparisons) {
    etcd::Comparison& output = *request.add_comparisons();
    const bool is_existence_check = comparison.revision == Comparison::kAnyExisting;
    output.set_key(comparison.key);
    output.set_target(etcd::Comparison::MOD_REVISION);
    output.set_result(is_existence_check ? etcd::Comparison::GREATER : etcd::Comparison::EQUAL);
    output.set_mod_revision(is_existence_check ? 0 : comparison.revision);
  }
  for (const KeyRange& range : transaction.reads) {
    etcd::Range& output = *request.add_operations()->mutable_read();
    EncodeRange(range, output);
    output.set_limit(range.limit);
  }
  for (const Put& put : transaction.puts) {
    etcd::Put& output = *request.add_operations()->mutable_put();
    output.set_key(put.key);
    output.set_value(put.value);
  }
  for (const KeyRange& range : transaction.deletions) {
    EncodeRange(range, *request.add_operations()->mutable_deletion());
  }
  const grpc::Slice slice(request.SerializeAsString());
  return {&slice, 1};
}

Result<TransactionResult> DecodeResponse(const grpc::ByteBuffer& buffer, std::size_t read_count) {
  grpc::Slice slice;
  etcd::TransactionResponse response;
  if (!buffer.DumpToSingleSlice(&slice).ok() ||
      !response.ParseFromArray(slice.begin(), static_cast<int>(slice.size())) ||
      (response.succeeded() && response.responses_size() < static_cast<int>(read_count))) {
    return MakeError(EPROTO, "malformed response from etcd, size={}", buffer.Length());
  }
  TransactionResult result{response.succeeded(), response.header().revision()};
  for (int index = 0; result.is_applied && index < static_cast<int>(read_count); ++index) {
    etcd::RangeResponse& range = *response.mutable_responses(index)->mutable_range();
    RangeResult& output = result.ranges.emplace_back();
    output.has_more = range.more();
    for (etcd::Entry& entry : *range.mutable_entries()) {
      output.entries.push_back({std::move(*entry.mutable_key()), std::move(*entry.mutable_value()),
                                entry.mod_revision()});
    }
  }
  return result;
}

int ToErrorCode(const grpc::Status& status) {
  if (status.error_code() == grpc::INVALID_ARGUMENT) return EINVAL;
  if (status.error_message().ends_with("database space exceeded")) return ENOSPC;
  return kMetaUnavailableError;
}

grpc::ChannelArguments GetChannelArguments() {
  grpc::ChannelArguments arguments;
  arguments.SetSslTargetNameOverride(kEtcdServerName);
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_SERVICE_CONFIG_DISABLE_RESOLUTION, 1);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 500);
  arguments.SetInt(GRPC_ARG_DNS_MIN_TIME_BETWEEN_RESOLUTIONS_MS, 1000);
  // etcd closes a connection that sends pings less than 5 s apart.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 10000);
  return arguments;
}

class EtcdStore final : public KeyValueStore {
 public:
  EtcdStore(EventLoop& loop, const std::vector<std::string>& addresses,
            const grpc::SslCredentialsOptions& certificates)
      : loop_(loop), failover_(loop, addresses.size(), kHedgeDelay, [](const Status& error) {
          return error.code() == kMetaUnavailableError;
        }) {
    for (const std::string& address : addresses) {
      members_.push_back({address, grpc::GenericStub(grpc::CreateCustomChannel(
                                       "dns:///" + address, grpc::SslCredentials(certificates),
                                       GetChannelArguments()))});
    }
    poller_ = std::thread([this] { PollCompletions(); });
  }
  ~EtcdStore() override {
    completions_.Shutdown();
    poller_.join();
  }

  Task<Result<TransactionResult>> Execute(Transaction transaction) override {
    const grpc::ByteBuffer request = EncodeTransaction(transaction);
    const TimePoint start_time = loop_.Now();
    Task<Result<TransactionResult>> call = failover_.Call<TransactionResult>(
        [&](std::size_t index) {
          // The timeout grows, so that a slow cluster still makes progress.
          const Duration timeout = kFirstAttemptTimeout + (loop_.Now() - start_time) / 2;
          return Send(members_[index], request, transaction.reads.size(), timeout);
        },
        start_time + kTransactionTimeout);
    Result<TransactionResult> result = co_await call;
    if (result.status().code() != ETIMEDOUT) co_return result;
    co_return MakeError(kMetaUnavailableError, "etcd is unavailable: {}",
                        result.status().message());
  }

 private:
  struct Member {
    std::string address;
    grpc::GenericStub stub;
  };
  // Owned by the completion queue as well, because it outlives a cancelled task.
  struct PendingCall {
    explicit PendingCall(EventLoop& loop) : is_done(loop) {}
    grpc::ClientContext context;
    grpc::ByteBuffer response;
    grpc::Status status;
    std::unique_ptr<grpc::GenericClientAsyncResponseReader> reader;
    Promise<bool> is_done;
  };
  using CallPointer = std::shared_ptr<PendingCall>;

  Task<Result<TransactionResult>> Send(Member& member, const grpc::ByteBuffer& request,
                                       std::size_t read_count, Duration timeout) {
    const auto call = std::make_shared<PendingCall>(loop_);
    call->context.set_deadline(std::chrono::system_clock::now() + timeout);
    call->reader =
        member.stub.PrepareUnaryCall(&call->context, kTransactionMethod, request, &completions_);
    call->reader->StartCall();
    call->reader->Finish(&call->response, &call->status, new CallPointer(call));
    const ScopeExit cancel([&call] {
      if (!call->is_done.is_set()) call->context.TryCancel();
    });
    co_await call->is_done.Wait();
    if (call->status.ok()) co_return DecodeResponse(call->response, read_count);
    co_return MakeError(ToErrorCode(call->status), "etcd at {}: {}", member.address,
                        call->status.error_message());
  }

  void PollCompletions() {
    void* tag = nullptr;
    bool is_ok = false;
    while (completions_.Next(&tag, &is_ok)) {
      loop_.Post([call = std::unique_ptr<CallPointer>(static_cast<CallPointer*>(tag))] {
        (*call)->is_done.Set(true);
      });
    }
  }

  EventLoop& loop_;
  Failover failover_;
  std::vector<Member> members_;
  grpc::CompletionQueue completions_;
  std::thread poller_;
};

}  // namespace

Result<std::unique_ptr<KeyValueStore>> CreateEtcdStore(EventLoop& loop,
                                                       const std::vector<std::string>& addresses,
                                                       const std::string& certificate_directory) {
  if (addresses.empty()) return MakeError(EINVAL, "the list of etcd addresses is empty");
  for (const std::string& address : addresses) SF_RETURN_IF_ERROR(ValidateAddress(address));
  const CertificatePaths paths(certificate_directory);
  grpc::SslCredentialsOptions certificates;
  SF_ASSIGN_OR_RETURN(certificates.pem_root_certs, ReadTextFile(paths.authority));
  SF_ASSIGN_OR_RETURN(certificates.pem_cert_chain, ReadTextFile(paths.certificate));
  SF_ASSIGN_OR_RETURN(certificates.pem_private_key, ReadTextFile(paths.private_key));
  // gRPC would trust the system's authorities instead.
  if (certificates.pem_root_certs.empty()) return MakeError(EINVAL, "{} is empty", paths.authority);
  // Debian builds Abseil with a debugging aid that records a stack trace at each lock in gRPC.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  return std::make_unique<EtcdStore>(loop, addresses, certificates);
}

}  // namespace stripeflow
