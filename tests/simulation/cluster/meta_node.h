#pragma once

#include "meta/meta_service.h"
#include "meta/schema.h"
#include "simulation/cluster/node.h"
#include "simulator/memory_store.h"

namespace stripeflow::simulation {

// The faults between a metadata service and etcd.
struct EtcdOptions {
  Duration min_latency = 10us;
  Duration max_latency = 2ms;
  // That a transaction fails. It is then applied before the error, up to `max_late_delay` after it,
  // or never.
  double error_probability = 0;
  Duration max_late_delay = 10s;
  // That a transaction without writes is answered from an earlier state, as by a deposed leader.
  double stale_read_probability = 0;
};

// A metadata service over the in-memory etcd.
class MetaNode final : public Node, private KeyValueDatabase {
 public:
  MetaNode(Environment& environment, std::string host, std::shared_ptr<MemoryDatabase> database)
      : Node(environment, std::move(host)), database_(std::move(database)) {}
  ~MetaNode() override { Kill(); }

  std::string GetAddress() const { return host() + ":7000"; }
  MemoryDatabase& database() const { return *database_; }
  // Transactions that are on their way still go to the previous database.
  void set_database(std::shared_ptr<MemoryDatabase> database) {
    database_ = std::move(database);
    stale_database_.reset();
  }
  EtcdOptions& etcd_options() { return etcd_options_; }
  std::size_t CountKeys(const meta::Table& table) const {
    return database_->Apply({.reads = {table.GetRange()}})->ranges[0].total_count;
  }
  // The number of file entries that it has read from etcd.
  std::uint64_t file_read_count() const { return file_read_count_; }
  std::uint64_t transaction_count() const { return transaction_count_; }
  std::uint64_t lease_write_count() const { return lease_write_count_; }
  // Of the keys and values that etcd has returned.
  std::uint64_t read_size() const { return read_size_; }

 private:
  void CreateProgram() override;
  void NoteShardUpdate(const Put& put);
  void DestroyProgram() override;
  Task<Result<TransactionResult>> Execute(Transaction transaction) override;
  Task<Result<DatabaseStatus>> GetStatus() override { co_return database_->GetStatus(); }
  Task<Status> Compact(Revision /*revision*/) override { co_return database_->Compact(); }

  std::shared_ptr<MemoryDatabase> database_;
  EtcdOptions etcd_options_;
  // While there are stale reads, the state at the first of them.
  std::optional<MemoryDatabase> stale_database_;
  std::uint64_t file_read_count_ = 0;
  std::uint64_t transaction_count_ = 0;
  std::uint64_t lease_write_count_ = 0;
  std::uint64_t read_size_ = 0;
  std::unique_ptr<MetaService> service_;
  TaskScope scope_;
};

}  // namespace stripeflow::simulation
