#pragma once

#include <map>
#include <string>

#include "base/event_loop.h"
#include "etcd/key_value_store.h"

namespace stripeflow {

// The contents of an etcd cluster, in memory.
class MemoryDatabase {
 public:
  // EINVAL for a transaction that etcd would refuse.
  Result<TransactionResult> Apply(const Transaction& transaction);
  // Replaced and deleted values count as used until Compact.
  DatabaseStatus GetStatus() const {
    return {revision_, {quota_bytes_, live_bytes_ + dead_bytes_}, {.term = term_}};
  }
  Status Compact() {
    dead_bytes_ = 0;
    return {};
  }
  void ElectLeader() { ++term_; }
  void set_quota_bytes(std::uint64_t quota_bytes) { quota_bytes_ = quota_bytes; }

 private:
  using EntryMap = std::map<std::string, KeyValue>;
  std::pair<EntryMap::iterator, EntryMap::iterator> FindRange(const KeyRange& range);
  void EraseRange(const KeyRange& range);
  bool IsSatisfied(const Comparison& comparison) const;

  EntryMap entries_;
  Revision revision_ = 1;
  std::uint64_t term_ = 1;
  std::uint64_t quota_bytes_ = 8 * kGiB;
  std::uint64_t live_bytes_ = 0;
  std::uint64_t dead_bytes_ = 0;
};

// One service's access to a MemoryDatabase, which must outlive it. To inject delays and failures,
// implement KeyValueDatabase over MemoryDatabase::Apply instead.
class MemoryStore final : public KeyValueDatabase {
 public:
  MemoryStore(EventLoop& loop, MemoryDatabase& database) : loop_(loop), database_(database) {}

  Task<Result<TransactionResult>> Execute(Transaction transaction) override;
  Task<Result<DatabaseStatus>> GetStatus() override { co_return database_.GetStatus(); }
  Task<Status> Compact(Revision /*revision*/) override { co_return database_.Compact(); }

 private:
  EventLoop& loop_;
  MemoryDatabase& database_;
};

}  // namespace stripeflow
