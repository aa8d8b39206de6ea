#pragma once

#include <map>

#include "redundancy/failover/shard_directory.h"
#include "server/server_options.h"

namespace stripeflow {

// The store of an acting owner. It has no disk: it refuses data, holds no parity, and answers
// queries for its shard from a ShardDirectory. Every fragment is kRemote or kMissing.
class ActingStore final : public Store {
 public:
  ActingStore(EventLoop& loop, Network& network, const ServerOptions& options,
              std::uint64_t cluster_id);

  // Call with the view of the registration, after Start, and with every later one.
  void UpdateView(const ClusterView& view);
  // See ShardDirectory::SetHost.
  void SetHost(RedundancyHost* host);
  bool IsPartitioned() const { return directory_ && directory_->IsPartitioned(); }

  std::optional<StoreIdentity> GetIdentity() const override { return identity_; }
  Incarnation GetLastIncarnation() const override { return options_.incarnation; }
  bool WasClosedCleanly() const override { return false; }
  void SetClientFraction(double /*fraction*/, double /*borrowed_fraction*/) override {}
  bool HasLostRecords() const override { return false; }
  Task<Status> VerifyAllSegments() override { co_return Status(); }
  Task<Status> Start(StoreIdentity identity, Incarnation incarnation) override;
  Task<Status> Close() override { co_return Status(); }
  void SetFailureHandler(Function<void(const Status&)> /*handler*/) override {}

  // See IsPositionInLog.
  LogPosition GetPosition() const override { return MakeStamp(options_.incarnation, 0); }
  std::uint64_t GetVariable(Variable variable) const override;
  LogPosition GetMaxMemberPosition(ServerId /*home*/) const override { return 0; }
  StoreStatistics GetStatistics() const override { return {}; }

  // A record takes effect at once.
  void Append(AppendRequest request) override;
  bool HasFreeSpace(std::uint64_t /*size*/) const override { return false; }
  Task<> WaitForPendingAppends() override { co_return; }

  Task<Result<FileState>> GetFileState(FileId file) override;
  Task<Result<RangeSnapshot>> FindFragments(FileId file, ServerId home,
                                            std::vector<Extent> ranges) override;
  Task<Result<std::optional<StoredFragment>>> GetFragment(FileId file, FragmentKey key) override;
  Task<Result<std::optional<StoredGroup>>> GetGroup(FileId file, GroupId group) override;
  Task<Result<std::vector<FileListing>>> ListFiles(FileId start, std::size_t limit,
                                                   LogPosition min_position) override;
  Task<Result<std::vector<StoredFragment>>> ListFragments(FileId file, FragmentKey start,
                                                          std::size_t limit) override;
  Task<Result<std::vector<StoredGroup>>> ListGroups(FileId file, GroupId start,
                                                    std::size_t limit) override;
  Task<Result<std::vector<StoredMember>>> ListMembers(FileId file, FragmentKey start,
                                                      GroupId start_group,
                                                      std::size_t limit) override;

  Task<Result<SharedBytes>> ReadData(DataAddress address, IoPriority priority) override;
  bool NeedsPrefetch() const override { return false; }
  Task<> Prefetch(FileId /*file*/, ServerId /*home*/, Extent /*range*/,
                  bool /*is_sequential*/) override {
    co_return;
  }

 private:
  Status ApplyRecord(const Record& record);

  Network& network_;
  MetaClient meta_;
  const StoreIdentity identity_;
  RedundancyOptions options_;
  std::map<Variable, std::uint64_t> variables_;
  RedundancyHost* host_ = nullptr;
  std::optional<ShardDirectory> directory_;
  LifetimeGuard guard_;
};

}  // namespace stripeflow
