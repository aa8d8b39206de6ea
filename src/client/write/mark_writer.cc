#include "client/write/mark_writer.h"

#include <algorithm>

#include "client/connections/server_request.h"
#include "client/connections/server_selector.h"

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
  call.RecordAck(server, ack);
  co_return Status();
}

// Returns the first of `servers` after `server`, so that one home's marks merge on the same
// servers.
ServerId FindSuccessor(const std::vector<ServerId>& servers, ServerId server) {
  return std::ranges::min(servers, {}, [&](ServerId id) { return id - server; });
}

// Writes the two copies of marks, to `primary` and to a mirror that can be replaced. Each names
// the incarnations of both servers, so a change of either server or incarnation sends both again.
class MirroredMarkWriter {
 public:
  MirroredMarkWriter(Call& call, std::vector<SizeMark> marks, ServerId primary)
      : call_(call), marks_(std::move(marks)), primary_(primary), selector_(call) {}

  Task<Status> Run() {
    for (;;) {
      SF_CO_ASSIGN_OR_RETURN(const Dependency primary,
                             co_await GetDependency(primary_, RetryPolicy::kAlways));
      SF_CO_ASSIGN_OR_RETURN(mirror_, co_await ChooseMirror());
      std::optional<RunningTask<Status>> primary_copy;
      FailoverWatch watch = selector_.MakeWatch(mirror_);
      Status status = co_await watch.Run(SendCopies(primary, mirror_, primary_copy));
      if (status.ok() && primary_copy) {
        status = co_await primary_copy->Wait();
        if (status.code() != kFencedError) co_return status;
      }
      if (status.code() == kFencedError) {
        call_.RecordFailover(status);
        call_.servers().RefreshView();
        co_await SleepFor(call_.loop(), ComputeBackoff(call_.loop(), fence_count_++));
      } else {
        SF_CO_RETURN_IF_ERROR(selector_.RecordFailure(mirror_, status));
      }
    }
  }

  // Call it after Run has succeeded.
  std::set<ServerId> GetServers() const { return {primary_, mirror_}; }

 private:
  Task<Result<ServerId>> ChooseMirror() {
    const Placement& placement = call_.GetPlacement();
    domain_revision_ = placement.revision();
    const std::vector<ServerId> excluded = placement.ExpandToDomains({primary_});
    const std::vector<ServerId> preferred = selector_.ListPreferred(excluded);
    if (preferred.empty()) co_return co_await selector_.ChooseFallback(excluded);
    co_return FindSuccessor(preferred, primary_);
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

  // Starts the primary's copy in `primary_copy`, and returns the outcome of the mirror's.
  Task<Status> SendCopies(Dependency primary, ServerId mirror,
                          std::optional<RunningTask<Status>>& primary_copy) {
    MarkRequest request{.file = call_.file(),
                        .marks = marks_,
                        .dependencies = {primary},
                        .domain_revision = domain_revision_,
                        .write_time_ns = call_.IssueFileTime()};
    SF_CO_ASSIGN_OR_RETURN(const Dependency dependency,
                           co_await GetDependency(mirror, RetryPolicy::kOnlyBusy));
    request.dependencies.push_back(dependency);
    primary_copy.emplace(call_.loop(),
                         SendMark(call_, primary.server, request, RetryPolicy::kAlways));
    co_return co_await SendMark(call_, mirror, request, RetryPolicy::kOnlyBusy);
  }

  Call& call_;
  std::vector<SizeMark> marks_;
  ServerId primary_;
  ServerId mirror_ = kNoServer;
  ServerSelector selector_;
  Revision domain_revision_ = 0;  // Of the placement that chose the mirror.
  int fence_count_ = 0;
};

Task<Status> WriteCopies(Call& call, std::vector<SizeMark> marks, ServerId primary) {
  if (call.has_parity()) {
    MirroredMarkWriter writer(call, std::move(marks), primary);
    co_return co_await writer.Run();
  }
  const MarkRequest request{
      .file = call.file(), .marks = std::move(marks), .write_time_ns = call.IssueFileTime()};
  co_return co_await SendMark(call, primary, request, RetryPolicy::kAlways);
}

Task<Status> WriteAroundActingOwner(Call& call, std::vector<SizeMark> marks) {
  const ServerId home = marks.back().home;
  ServerSelector selector(call);
  const std::vector<ServerId> excluded;
  for (;;) {
    const std::vector<ServerId> preferred = selector.ListPreferred(excluded);
    ServerId primary = preferred.empty() ? kNoServer : FindSuccessor(preferred, home);
    if (primary == kNoServer) {
      SF_CO_ASSIGN_OR_RETURN(primary, co_await selector.ChooseFallback(excluded));
    }
    FailoverWatch watch = selector.MakeWatch(primary);
    Status status = co_await watch.Run(WriteCopies(call, marks, primary));
    if (status.ok()) co_return status;
    SF_CO_RETURN_IF_ERROR(selector.RecordFailure(primary, status));
  }
}

// Any server of the set can hold a mark. With aligned calls, all marks of a file have one home, and
// that file's writer would otherwise finish long after the others if the home is slow.
Task<Status> WriteAroundSlowHome(Call& call, std::vector<SizeMark> marks) {
  const ServerId home = marks.back().home;
  ServerPool& servers = call.servers();
  if (call.options().avoids_stragglers && servers.write_loads().IsSlow(home)) {
    const std::vector<ServerId> preferred = ListPreferredServers(call);
    if (call.GetPlacement().CountDomains(preferred) >= (call.has_parity() ? 2 : 1)) {
      const ServerId primary = FindSuccessor(preferred, home);
      FailoverWatch watch(call, primary, servers.write_loads(), servers.GetCommitTimeout());
      Status status = co_await watch.Run(WriteCopies(call, marks, primary));
      if (status.ok()) co_return status;
      call.RecordFailover(status);
    }
  }
  if (!servers.IsActing(home)) {
    Status status = co_await WriteCopies(call, marks, home);
    if (status.code() != kNoDiskError) co_return status;
  }
  co_return co_await WriteAroundActingOwner(call, marks);
}

}  // namespace

Task<Result<std::set<ServerId>>> TryWriteSizeMarks(Call& call, std::vector<SizeMark> marks) {
  const ServerId primary = ChooseServer(call, ListPreferredServers(call));
  if (primary == kNoServer)
    co_return MakeError(kRetryError, "no server of file={} answers", call.file());
  MirroredMarkWriter writer(call, std::move(marks), primary);
  FailoverWatch watch = ServerSelector(call).MakeWatch(primary);
  SF_CO_RETURN_IF_ERROR(co_await watch.Run(writer.Run()));
  co_return writer.GetServers();
}

Task<Status> WriteSizeMark(Call& call, SizeMark mark, std::vector<SizeMark> other_marks) {
  other_marks.push_back(mark);
  return call.RunWithinVersionLifetime(WriteAroundSlowHome(call, std::move(other_marks)));
}

}  // namespace stripeflow::client
