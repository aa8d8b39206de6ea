#include "client/write/commit_writer.h"

#include <algorithm>

#include "client/connections/server_request.h"
#include "protocol/cluster_domains.h"

namespace stripeflow::client {
namespace {

// The marks of a file's first rows also go to their home. After a crash, that one server then tells
// the others the file's coordinator.
constexpr std::uint64_t kHomeMarkRowCount = 4;

// Keeps the highest position of each incarnation. A later incarnation's position does not cover
// those of an earlier one, which its disk may have lost.
void KeepHighestPositions(PositionList& positions) {
  std::ranges::sort(positions, std::greater());
  positions.erase(std::unique(positions.begin(), positions.end(), HaveSameIncarnation),
                  positions.end());
}

Task<Status> WriteMarkRecord(Call& call, std::vector<SizeMark> marks) {
  CommitWriter writer(call);
  const Result<PositionList> rejected = co_await writer.WriteRecord(std::move(marks), {});
  co_return rejected.status();
}

}  // namespace

Task<Result<PositionList>> CommitWriter::WriteRecord(std::vector<SizeMark> marks,
                                                     PositionList positions) {
  KeepHighestPositions(positions);
  request_ = {.file = call_.file(), .marks = std::move(marks), .positions = std::move(positions)};
  rejected_positions_.clear();
  while (rejected_positions_.empty()) {
    request_.awaits_publication =
        !ChooseTargets(uses_slow_servers_ ? ListLiveServers() : selector_.ListPreferred({}));
    if (request_.awaits_publication) SF_CO_RETURN_IF_ERROR(co_await ChooseMarkTargets());
    std::vector<ServerId> receivers = targets_;
    std::vector<Status> outcomes = co_await FetchDependencies();
    if (outcomes.empty()) {
      for (const ServerPosition& named : request_.positions) {
        if (request_.awaits_publication && std::ranges::count(receivers, named.server) == 0)
          receivers.push_back(named.server);
      }
      if (request_.awaits_publication && CanAvoidPublication()) {
        RunningTask<std::vector<Status>> requests(call_.loop(), SendRequests(receivers));
        const bool is_done = co_await requests.WaitUntil(call_.loop().Now() + fallback_timeout_);
        if (!is_done) {
          uses_slow_servers_ = true;
          fallback_timeout_ *= 2;
          continue;
        }
        outcomes = requests.TakeResult();
      } else {
        outcomes = co_await SendRequests(receivers);
      }
    }
    uses_slow_servers_ = false;
    if (std::ranges::all_of(outcomes, &Status::ok)) break;
    SF_CO_RETURN_IF_ERROR(co_await HandleFailures(std::move(receivers), std::move(outcomes)));
  }
  co_return rejected_positions_;
}

std::vector<ServerId> CommitWriter::ListLiveServers() const {
  std::vector<ServerId> servers = call_.layout().servers;
  std::erase_if(servers, [this](ServerId server) {
    const ServerInfo* info = call_.engine().meta.cached_view()->FindServer(server);
    return info == nullptr || !info->HasLiveDisk();
  });
  return servers;
}

bool CommitWriter::CanAvoidPublication() const {
  const ClusterSettings& settings = call_.engine().meta.cached_view()->settings;
  return settings.redundancy == Redundancy::kParity &&
         call_.GetPlacement().CountDomains(ListLiveServers()) >= settings.GetCommitDomainCount();
}

FailoverWatch CommitWriter::MakeWatch(ServerId server) const {
  if (!uses_slow_servers_) return selector_.MakeWatch(server);
  return {call_, server, call_.servers().write_loads(), fallback_timeout_};
}

// A random first server spreads the records of a shared file, whatever the alignment of its writes.
// The others follow it in the layout, which interleaves the domains.
bool CommitWriter::ChooseTargets(std::vector<ServerId> candidates) {
  const ClusterView& view = *call_.engine().meta.cached_view();
  const ClusterDomains domains(view);
  request_.domain_revision = call_.GetPlacement().revision();
  std::size_t missing_count = view.settings.GetCommitDomainCount();
  std::vector<DomainId> occupied_domains;
  const auto is_occupied = [&](ServerId server) {
    return std::ranges::count(occupied_domains, domains.GetDomain(server)) != 0;
  };
  const auto occupy_domain = [&](ServerId server) {
    if (view.FindServer(server) == nullptr) request_.domain_revision = -1;
    occupied_domains.push_back(domains.GetDomain(server));
    --missing_count;
  };
  // A server needs no copy of its own position.
  if (request_.marks.empty() && request_.positions.size() == 1) {
    occupy_domain(request_.positions[0].server);
    std::erase_if(candidates, is_occupied);
  }
  targets_.clear();
  const Layout& layout = call_.layout();
  auto first = candidates.end();
  if (!request_.marks.empty() &&
      request_.marks.back().end <= kHomeMarkRowCount * layout.stripe_size * layout.stripe_count) {
    first = std::ranges::find(candidates, request_.marks.back().home);
  }
  if (first == candidates.end())
    first = std::ranges::find(candidates, ChooseServer(call_, candidates));
  std::rotate(candidates.begin(), first, candidates.end());
  for (const ServerId server : candidates) {
    if (missing_count > 0 && !is_occupied(server)) occupy_domain(targets_.emplace_back(server));
  }
  return missing_count == 0;
}

// The home of the last mark is preferred, since the record names it anyway.
Task<Status> CommitWriter::ChooseMarkTargets() {
  targets_.clear();
  if (request_.marks.empty()) co_return Status();
  const Placement placement = call_.GetPlacement();
  request_.domain_revision = placement.revision();
  const ServerId home = request_.marks.back().home;
  while (targets_.size() < call_.GetParityCount() + 1) {
    const std::vector<ServerId> excluded = placement.ExpandToDomains(targets_);
    const std::vector<ServerId> preferred = selector_.ListPreferred(excluded);
    ServerId target =
        std::ranges::count(preferred, home) != 0 ? home : ChooseServer(call_, preferred);
    if (target == kNoServer) {
      SF_CO_ASSIGN_OR_RETURN(target, co_await selector_.ChooseFallback(excluded));
    }
    targets_.push_back(target);
  }
  co_return Status();
}

// After a fence, a connection's identity may be that of a dead process.
Task<std::vector<Status>> CommitWriter::FetchDependencies() {
  std::vector<Dependency>& dependencies = request_.dependencies;
  dependencies.clear();
  if (targets_.size() < 2) co_return std::vector<Status>();
  for (const ServerId server : targets_) {
    const auto identity = call_.servers().GetLink(server).channel().GetIdentity();
    dependencies.push_back({server, identity && fence_count_ == 0 ? identity->incarnation : 0});
  }
  if (std::ranges::count(dependencies, 0, &Dependency::incarnation) == 0)
    co_return std::vector<Status>();
  std::vector<Task<Status>> fetches;
  fetches.reserve(dependencies.size());
  for (Dependency& dependency : dependencies) fetches.push_back(FetchDependency(dependency));
  std::vector<Status> outcomes = co_await WhenAll(std::move(fetches));
  if (std::ranges::all_of(outcomes, &Status::ok)) outcomes.clear();
  co_return outcomes;
}

Task<Status> CommitWriter::FetchDependency(Dependency& dependency) {
  if (dependency.incarnation != 0) co_return Status();
  FailoverWatch watch = MakeWatch(dependency.server);
  SF_CO_ASSIGN_OR_RETURN(
      dependency.incarnation,
      co_await watch.Run(FetchIncarnation(call_, dependency.server, RetryPolicy::kOnlyBusy)));
  co_return Status();
}

Task<std::vector<Status>> CommitWriter::SendRequests(const std::vector<ServerId>& receivers) {
  if (!request_.marks.empty()) request_.write_time_ns = call_.IssueFileTime();
  std::vector<Task<Status>> requests;
  requests.reserve(receivers.size());
  for (const ServerId server : targets_) requests.push_back(SendRequest(server, request_));
  for (const ServerId server : std::span(receivers).subspan(targets_.size())) {
    CommitRequest publication{.positions = request_.positions, .awaits_publication = true};
    std::erase_if(publication.positions,
                  [server](const ServerPosition& named) { return named.server != server; });
    requests.push_back(SendRequest(server, std::move(publication)));
  }
  return WhenAll(std::move(requests));
}

Task<Status> CommitWriter::SendRequest(ServerId server, CommitRequest request) {
  const TimePoint start_time = call_.loop().Now();
  const bool has_marks = !request.marks.empty();
  FailoverWatch watch = MakeWatch(server);
  auto task =
      CallServer(call_, server, "commit record", std::move(request), RetryPolicy::kOnlyBusy);
  SF_CO_ASSIGN_OR_RETURN(const CommitReply reply, co_await watch.Run(std::move(task)));
  if (!reply.fenced_positions.empty()) {
    std::ranges::copy(reply.fenced_positions, std::back_inserter(rejected_positions_));
    co_return MakeError(kFencedError, "server={} has restarted", reply.fenced_positions[0].server);
  }
  if (!has_marks) co_return Status();
  if (!request_.awaits_publication)
    call_.servers().RecordCommitLatency(server, call_.loop().Now() - start_time);
  call_.known_size().Merge(reply.ack.truncate_revision, 0);
  call_.RecordAck(server, reply.ack);
  co_return Status();
}

Task<Status> CommitWriter::HandleFailures(std::vector<ServerId> receivers,
                                          std::vector<Status> outcomes) {
  bool is_fenced = false;
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    const ServerId server = receivers[index];
    if (outcomes[index].ok()) continue;
    if (outcomes[index].code() == kFencedError) {
      call_.RecordFailover(outcomes[index]);
      is_fenced = true;
      continue;
    }
    SF_CO_RETURN_IF_ERROR(selector_.RecordFailure(server, outcomes[index]));
    // A target has not failed to publish: it may only have refused the marks.
    if (index < targets_.size()) continue;
    std::ranges::copy_if(request_.positions, std::back_inserter(rejected_positions_),
                         [server](const ServerPosition& named) { return named.server == server; });
  }
  if (is_fenced || !rejected_positions_.empty()) {
    call_.servers().RefreshView();
    co_await SleepFor(call_.loop(), ComputeBackoff(call_.loop(), fence_count_++));
  }
  co_return Status();
}

Task<Status> WriteSizeMarks(Call& call, std::vector<SizeMark> marks) {
  return call.RunWithinVersionLifetime(WriteMarkRecord(call, std::move(marks)));
}

}  // namespace stripeflow::client
