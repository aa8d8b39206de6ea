#include "client/mark_writer.h"

#include <algorithm>

#include "client/server_request.h"
#include "client/server_selector.h"

namespace stripeflow::client {
namespace {

Task<Status> SendMark(Call& call, ServerId server, MarkRequest request, RetryPolicy policy) {
  const TimePoint start_time = call.loop().Now();
  SF_CO_ASSIGN_OR_RETURN(const WriteAck ack,
                         co_await CallServer(call, server, "size mark", request, policy));
  if (policy == RetryPolicy::kOnlyBusy) {
    call.servers().RecordCommitLatency(server, call.loop().Now() - start_time);
  }
  call.known_size().Merge(ack.truncate_revision, 0);
  co_return Status();
}

// Writes the two copies of a mark. Each names the incarnations of both servers, so a change of
// either server or incarnation sends both again.
class MirroredMarkWriter {
 public:
  MirroredMarkWriter(Call& call, const SizeMark& mark)
      : call_(call), mark_(mark), selector_(call) {}

  Task<Status> Run() {
    for (;;) {
      SF_CO_ASSIGN_OR_RETURN(const Dependency home,
                             co_await GetDependency(mark_.home, RetryPolicy::kAlways));
      SF_CO_ASSIGN_OR_RETURN(const ServerId mirror, co_await ChooseMirror());
      std::optional<RunningTask<Status>> home_copy;
      FailoverWatch watch = selector_.MakeWatch(mirror);
      Status status = co_await watch.Run(SendCopies(home, mirror, home_copy));
      if (status.ok() && home_copy) {
        status = co_await home_copy->Wait();
        if (status.code() != kFencedError) co_return status;
      }
      if (status.code() == kFencedError) {
        call_.RecordFailover(status);
        co_await SleepFor(call_.loop(), ComputeBackoff(call_.loop(), fence_count_++));
      } else {
        SF_CO_RETURN_IF_ERROR(selector_.RecordFailure(mirror, status));
      }
    }
  }

 private:
  // Takes the home's successor where possible, so that a home's marks merge on one server.
  Task<Result<ServerId>> ChooseMirror() {
    const std::vector<ServerId> excluded(1, mark_.home);
    const std::vector<ServerId> preferred = selector_.ListPreferred(excluded);
    if (preferred.empty()) co_return co_await selector_.ChooseFallback(excluded);
    co_return std::ranges::min(preferred, {}, [&](ServerId id) { return id - mark_.home; });
  }

  // After a fence, the connection's identity may be that of a dead process.
  Task<Result<Dependency>> GetDependency(ServerId server, RetryPolicy policy) {
    Dependency dependency{.server = server};
    const auto identity = call_.servers().GetLink(server).channel().GetIdentity();
    if (identity && fence_count_ == 0) {
      dependency.incarnation = identity->incarnation;
    } else {
      SF_CO_ASSIGN_OR_RETURN(dependency.incarnation,
                             co_await FetchIncarnation(call_, server, policy));
    }
    co_return dependency;
  }

  // Starts the home's copy in `home_copy`, and returns the outcome of the mirror's.
  Task<Status> SendCopies(Dependency home, ServerId mirror,
                          std::optional<RunningTask<Status>>& home_copy) {
    MarkRequest request{.file = call_.file(), .mark = mark_, .dependencies = {home}};
    SF_CO_ASSIGN_OR_RETURN(const Dependency dependency,
                           co_await GetDependency(mirror, RetryPolicy::kOnlyBusy));
    request.dependencies.push_back(dependency);
    home_copy.emplace(call_.loop(), SendMark(call_, home.server, request, RetryPolicy::kAlways));
    co_return co_await SendMark(call_, mirror, request, RetryPolicy::kOnlyBusy);
  }

  Call& call_;
  SizeMark mark_;
  ServerSelector selector_;
  int fence_count_ = 0;
};

}  // namespace

Task<Status> WriteSizeMark(Call& call, SizeMark mark) {
  if (call.has_parity()) {
    MirroredMarkWriter writer(call, mark);
    co_return co_await call.RunWithinVersionLifetime(writer.Run());
  }
  const MarkRequest request{.file = call.file(), .mark = mark};
  co_return co_await call.RunWithinVersionLifetime(
      SendMark(call, mark.home, request, RetryPolicy::kAlways));
}

}  // namespace stripeflow::client
