#pragma once

#include "client/call.h"
#include "client/connections/server_selector.h"
#include "protocol/commit_messages.h"

namespace stripeflow::client {

using PositionList = std::vector<ServerPosition>;

// Whether both name the same incarnation of the same server.
inline bool HaveSameIncarnation(const ServerPosition& first, const ServerPosition& second) {
  return first.server == second.server &&
         GetIncarnation(first.position) == GetIncarnation(second.position);
}

// Makes a commit record durable in ClusterSettings::GetCommitDomainCount failure domains, on
// responsive servers of the file that are not slow. With fewer such domains, the marks go to one
// more than the rows of parity, and those servers and all that the record names publish their
// positions themselves. With parity that needs etcd, so if it is late, the slow servers get the
// record after all (I25).
class CommitWriter {
 public:
  explicit CommitWriter(Call& call) : call_(call), selector_(call) {}

  // Returns the `positions` whose servers have restarted or do not publish them. Unless that is
  // empty, the caller sends their records again, and calls this with the new positions.
  Task<Result<PositionList>> WriteRecord(std::vector<SizeMark> marks, PositionList positions);
  // The servers that have the record, once it is durable.
  const std::vector<ServerId>& servers() const { return targets_; }

 private:
  // Returns whether `candidates` have enough domains.
  bool ChooseTargets(std::vector<ServerId> candidates);
  std::vector<ServerId> ListLiveServers() const;
  bool CanAvoidPublication() const;
  FailoverWatch MakeWatch(ServerId server) const;
  Task<Status> ChooseMarkTargets();
  // Returns the outcome for each of `targets_`, or an empty list if all dependencies are known.
  Task<std::vector<Status>> FetchDependencies();
  Task<Status> FetchDependency(Dependency& dependency);
  // Returns the outcome for each of `receivers`, which start with `targets_`.
  Task<std::vector<Status>> SendRequests(const std::vector<ServerId>& receivers);
  Task<Status> SendRequest(ServerId server, CommitRequest request);
  Task<Status> HandleFailures(std::vector<ServerId> receivers, std::vector<Status> outcomes);

  Call& call_;
  ServerSelector selector_;
  CommitRequest request_;
  std::vector<ServerId> targets_;
  PositionList rejected_positions_;
  int fence_count_ = 0;
  bool uses_slow_servers_ = false;
  // For a publication or the slow servers. It doubles, since those may be silent and etcd slow.
  Duration fallback_timeout_ = 1s;
};

// Makes `marks` durable, for a call that has no other record left to commit.
Task<Status> WriteSizeMarks(Call& call, std::vector<SizeMark> marks);
inline Task<Status> WriteSizeMark(Call& call, SizeMark mark) {
  return WriteSizeMarks(call, {mark});
}

}  // namespace stripeflow::client
