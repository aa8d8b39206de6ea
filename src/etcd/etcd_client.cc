#include "etcd/etcd_client.h"

#include <absl/synchronization/mutex.h>
#include <etcd_kv.pb.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/grpcpp.h>

#include <thread>

#include "base/async.h"
#include "base/scope_exit.h"
#include "base/text_file.h"
#include "base/tsan_suppressions.h"
#include "etcd/certificates.h"
#include "net/tcp_network.h"
#include "protocol/meta_types.h"

namespace stripeflow {
namespace {

constexpr const char* kTransactionMethod = "/etcdserverpb.KV/Txn";
constexpr const char* kCompactMethod = "/etcdserverpb.KV/Compact";
constexpr const char* kStatusMethod = "/etcdserverpb.Maintenance/Status";
constexpr const char* kMoveLeaderMethod = "/etcdserverpb.Maintenance/MoveLeader";

void EncodeRange(const KeyRange& range, etcd::Range& output) {
  output.set_key(range.key);
  output.set_range_end(range.end);
}

etcd::TransactionRequest EncodeTransaction(const Transaction& transaction) {
  etcd::TransactionRequest request;
  for (const Comparison& comparison : transaction.comparisons) {
    etcd::Comparison& output = *request.add_comparisons();
    const bool is_existence_check = comparison.revision == Comparison::kAnyExisting;
    output.set_key(comparison.key);
    output.set_target(etcd::Comparison::MOD_REVISION);
    if (comparison.value) {
      output.set_target(etcd::Comparison::VALUE);
      output.set_value(*comparison.value);
    } else if (is_existence_check || comparison.is_lower_bound) {
      output.set_result(etcd::Comparison::GREATER);
      output.set_mod_revision(is_existence_check ? 0 : comparison.revision - 1);
    } else {
      output.set_mod_revision(comparison.revision);
    }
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
    output.set_ignore_value(put.keeps_value);
  }
  for (const KeyRange& range : transaction.deletions) {
    EncodeRange(range, *request.add_operations()->mutable_deletion());
  }
  return request;
}

Result<TransactionResult> DecodeResponse(etcd::TransactionResponse response,
                                         std::size_t read_count) {
  if (response.succeeded() && response.responses_size() < static_cast<int>(read_count)) {
    return MakeError(EPROTO, "etcd sent response_count={} for read_count={}",
                     response.responses_size(), read_count);
  }
  TransactionResult result{
      response.succeeded(), response.header().revision(), {}, response.header().raft_term()};
  for (int index = 0; result.is_applied && index < static_cast<int>(read_count); ++index) {
    etcd::RangeResponse& range = *response.mutable_responses(index)->mutable_range();
    RangeResult& output = result.ranges.emplace_back();
    output.has_more = range.more();
    output.total_count = range.total_count();
    for (etcd::Entry& entry : *range.mutable_entries()) {
      output.entries.push_back({std::move(*entry.mutable_key()), std::move(*entry.mutable_value()),
                                entry.mod_revision(), entry.create_revision()});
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

class GrpcClient final : public EtcdClient {
 public:
  GrpcClient(EventLoop& loop, const std::vector<std::string>& addresses,
             const grpc::SslCredentialsOptions& certificates)
      : loop_(loop) {
    for (const std::string& address : addresses) {
      members_.push_back({address, grpc::GenericStub(grpc::CreateCustomChannel(
                                       "dns:///" + address, grpc::SslCredentials(certificates),
                                       GetChannelArguments()))});
    }
    poller_ = std::thread([this] { PollCompletions(); });
  }
  ~GrpcClient() override {
    completions_.Shutdown();
    poller_.join();
  }

  Task<Result<TransactionResult>> Execute(std::size_t index, const Transaction& transaction,
                                          Duration timeout) override {
    auto call = Send<etcd::TransactionResponse>(
        index, kTransactionMethod, EncodeTransaction(transaction).SerializeAsString(), timeout);
    SF_CO_ASSIGN_OR_RETURN(etcd::TransactionResponse response, co_await call);
    co_return DecodeResponse(std::move(response), transaction.reads.size());
  }

  Task<Result<RangeResult>> ReadLocally(std::size_t index, KeyRange range,
                                        Duration timeout) override {
    etcd::TransactionRequest request = EncodeTransaction({.reads = {range}});
    request.mutable_operations(0)->mutable_read()->set_serializable(true);
    auto call = Send<etcd::TransactionResponse>(index, kTransactionMethod,
                                                request.SerializeAsString(), timeout);
    SF_CO_ASSIGN_OR_RETURN(etcd::TransactionResponse response, co_await call);
    SF_CO_ASSIGN_OR_RETURN(TransactionResult result, DecodeResponse(std::move(response), 1));
    if (!result.is_applied)
      co_return MakeError(EPROTO, "etcd refused the read of key={}", range.key);
    co_return std::move(result.ranges[0]);
  }

  Task<Result<EtcdMemberStatus>> GetStatus(std::size_t index, Duration timeout) override {
    auto call = Send<etcd::StatusResponse>(index, kStatusMethod, "", timeout);
    SF_CO_ASSIGN_OR_RETURN(const etcd::StatusResponse response, co_await call);
    const bool has_space_alarm = std::ranges::any_of(
        response.errors(),
        [](const std::string& text) { return text.find("alarm:NOSPACE") != std::string::npos; });
    co_return EtcdMemberStatus{
        response.header().member_id(), response.leader_id(),
        response.used_bytes(),         has_space_alarm,
        response.header().revision(),  {response.applied_term(), response.committed_index()}};
  }

  Task<Status> Compact(std::size_t index, Revision revision, Duration timeout) override {
    etcd::CompactionRequest request;
    request.set_revision(revision);
    auto call =
        Send<etcd::EmptyResponse>(index, kCompactMethod, request.SerializeAsString(), timeout);
    const Status status = (co_await call).status();
    co_return status.message().ends_with("has been compacted") ? Status() : status;
  }

  Task<Status> MoveLeader(std::size_t index, std::uint64_t target_id, Duration timeout) override {
    etcd::MoveLeaderRequest request;
    request.set_target_id(target_id);
    auto call =
        Send<etcd::EmptyResponse>(index, kMoveLeaderMethod, request.SerializeAsString(), timeout);
    co_return (co_await call).status();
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

  template <typename Response>
  Task<Result<Response>> Send(std::size_t index, const char* method, std::string request,
                              Duration timeout) {
    Member& member = members_[index];
    const auto call = std::make_shared<PendingCall>(loop_);
    call->context.set_deadline(std::chrono::system_clock::now() + timeout);
    grpc::Slice slice(request);
    call->reader = member.stub.PrepareUnaryCall(&call->context, method, grpc::ByteBuffer(&slice, 1),
                                                &completions_);
    call->reader->StartCall();
    call->reader->Finish(&call->response, &call->status, new CallPointer(call));
    const ScopeExit cancel([&call] {
      if (!call->is_done.is_set()) call->context.TryCancel();
    });
    co_await call->is_done.Wait();
    if (!call->status.ok()) {
      co_return MakeError(ToErrorCode(call->status), "etcd at {}: {}", member.address,
                          call->status.error_message());
    }
    Response response;
    if (!call->response.DumpToSingleSlice(&slice).ok() ||
        !response.ParseFromArray(slice.begin(), static_cast<int>(slice.size()))) {
      co_return MakeError(EPROTO, "malformed response from etcd at {}, size={}", member.address,
                          call->response.Length());
    }
    co_return response;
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
  std::vector<Member> members_;
  grpc::CompletionQueue completions_;
  std::thread poller_;
};

}  // namespace

Result<std::unique_ptr<EtcdClient>> EtcdClient::Create(EventLoop& loop,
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
  return std::make_unique<GrpcClient>(loop, addresses, certificates);
}

}  // namespace stripeflow
