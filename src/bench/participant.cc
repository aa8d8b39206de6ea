#include "base/async.h"
#include "bench/rendezvous.h"
#include "bench/rendezvous_messages.h"
#include "net/channel.h"

namespace stripeflow {
namespace {

constexpr Duration kConnectInterval = 500ms;
constexpr Duration kLeaveTimeout = 5s;

bool IsRetryable(const Status& status) {
  return IsConnectionError(status) || status.code() == kPreviousRunError;
}

class Participant final : public Rendezvous {
 public:
  Participant(EventLoop& loop, Network& network, const BenchOptions& options, const SecretKey& key)
      : loop_(loop),
        options_(options),
        channel_(loop, network, {.secret = key}, options.coordinator_address) {}

  Task<Result<Checkpoint>> Join() override {
    const BenchJoinRequest request{options_.host_index, FormatCommonOptions(options_)};
    const TimePoint deadline = loop_.Now() + options_.join_timeout;
    Result<Checkpoint> checkpoint = co_await WaitForReply(channel_.Call(request, deadline));
    // The launcher may start the coordinator last.
    while (IsRetryable(checkpoint.status()) && loop_.Now() + kConnectInterval < deadline) {
      // An open connection would delay the exit of a previous run's coordinator.
      channel_.Disconnect("waiting for the coordinator");
      co_await SleepFor(loop_, AddJitter(loop_, kConnectInterval));
      checkpoint = co_await WaitForReply(channel_.Call(request, deadline));
    }
    SF_CO_RETURN_IF_ERROR(checkpoint);
    has_joined_ = true;
    tasks_.Spawn(SendHeartbeats());
    SF_CO_RETURN_IF_ERROR(co_await Synchronize(std::nullopt));
    co_return checkpoint;
  }

  Task<Result<PhaseReport>> Synchronize(std::optional<HostReport> report) override {
    const BenchBarrierRequest request{std::move(report)};
    SF_CO_RETURN_IF_ERROR(co_await WaitForReply(channel_.Call(request, TimePoint::max())));
    co_return PhaseReport();
  }

  std::uint64_t ExchangeProgress(std::uint64_t transferred_size) override {
    return transferred_size_ = transferred_size;
  }

  Status GetFailure() const override { return failure_; }

  void Fail(const Status& error) override {
    if (failure_.ok()) failure_ = error;
    state_changed_.NotifyAll();
  }

  Task<> Leave(Status outcome) override {
    tasks_.CancelAll();
    if (outcome.ok() || !has_joined_) co_return;
    const BenchHeartbeatRequest request{.failure = outcome.message()};
    // The coordinator also treats the closed connection as a failure, if this call is lost.
    std::ignore = co_await channel_.Call(request, loop_.Now() + kLeaveTimeout);
  }

 private:
  // Abandons `call` if the benchmark fails first.
  template <typename Reply>
  Task<Result<Reply>> WaitForReply(Task<Result<Reply>> call) {
    std::optional<Result<Reply>> reply;
    TaskScope scope;
    scope.Spawn(std::move(call), [&](Result<Reply> result) {
      reply = std::move(result);
      state_changed_.NotifyAll();
    });
    while (!reply) {
      SF_CO_RETURN_IF_ERROR(failure_);
      co_await state_changed_.Wait();
    }
    SF_CO_RETURN_IF_ERROR(AddCoordinator(reply->status()));
    co_return std::move(*reply);
  }

  Status AddCoordinator(const Status& status) const {
    return status.WithContext("coordinator " + options_.coordinator_address);
  }

  Task<> SendHeartbeats() {
    while (failure_.ok()) {
      co_await SleepFor(loop_, kHostHeartbeatInterval);
      const BenchHeartbeatRequest request{.transferred_size = transferred_size_};
      const Result<EmptyReply> reply = co_await channel_.Call(request, loop_.Now() + kHostTimeout);
      if (!reply.ok()) Fail(AddCoordinator(reply.status()));
    }
  }

  EventLoop& loop_;
  const BenchOptions options_;
  Channel channel_;
  bool has_joined_ = false;
  std::uint64_t transferred_size_ = 0;
  Status failure_;
  Condition state_changed_{loop_};
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<Rendezvous> CreateParticipant(EventLoop& loop, Network& network,
                                              const BenchOptions& options, const SecretKey& key) {
  return std::make_unique<Participant>(loop, network, options, key);
}

}  // namespace stripeflow
