#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "etcd/key_value_store.h"

namespace stripeflow {

struct EtcdMemberStatus {
  std::uint64_t member_id = 0;
  std::uint64_t leader_id = 0;  // 0 if it knows none.
  // The pages of its database that hold keys, or revisions that are not compacted yet.
  std::uint64_t used_bytes = 0;
  bool has_space_alarm = false;
  Revision revision = 0;
  RaftEntryId entry;  // Committed, and at or after the one that made `revision`.

  bool IsLeader() const { return member_id == leader_id; }
};

// Single gRPC calls to chosen etcd members, without retries. A member that does not answer within
// `timeout` gives kMetaUnavailableError. Cancel its tasks before destroying it.
class EtcdClient {
 public:
  // `addresses` are "host:port", and CreateCertificates wrote `certificate_directory`. It connects
  // in the background. `loop` must outlive it.
  static Result<std::unique_ptr<EtcdClient>> Create(EventLoop& loop,
                                                    const std::vector<std::string>& addresses,
                                                    const std::string& certificate_directory);
  virtual ~EtcdClient() = default;

  // `index` selects one of `addresses`.
  virtual Task<Result<TransactionResult>> Execute(std::size_t index, const Transaction& transaction,
                                                  Duration timeout) = 0;
  // Needs no majority, and may return old values. A member answers only once it has served.
  virtual Task<Result<RangeResult>> ReadLocally(std::size_t index, KeyRange range,
                                                Duration timeout) = 0;
  virtual Task<Result<EtcdMemberStatus>> GetStatus(std::size_t index, Duration timeout) = 0;
  virtual Task<Status> Compact(std::size_t index, Revision revision, Duration timeout) = 0;
  // The member at `index` must be the leader.
  virtual Task<Status> MoveLeader(std::size_t index, std::uint64_t target_id, Duration timeout) = 0;
};

}  // namespace stripeflow
