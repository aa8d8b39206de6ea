#pragma once

#include <optional>

#include "server/storage_server.h"
#include "simulation/cluster/node.h"
#include "simulator/memory_snapshot_file.h"

namespace stripeflow::simulation {

// A storage server and its drive. If the server exits, it stays stopped until Start.
class ServerNode final : public Node {
 public:
  ServerNode(Environment& environment, std::string host, ServerId id);
  ~ServerNode() override { Kill(); }

  ServerId id() const { return options_.server_id; }
  simulator::Drive& drive() { return drive_; }
  // Changes apply at the next start.
  ServerOptions& options() { return options_; }
  StoreOptions& store_options() { return store_options_; }
  // Null until the store has recovered.
  Store* store() const { return store_.get(); }
  ServerStatus GetStatus() const { return server_ ? server_->GetStatus() : ServerStatus{}; }
  ServerMetrics GetMetrics() const { return server_ ? server_->GetMetrics() : ServerMetrics{}; }
  // Set if the latest process ended by itself.
  const std::optional<Status>& exit_status() const { return exit_status_; }
  bool has_had_io_errors() const { return has_had_io_errors_; }

  void CutPower() override;
  // Sets one of the error probabilities of the drive.
  void InjectIoErrors(double simulator::DriveOptions::*field, double probability);
  // Like SIGTERM.
  void RequestStop();
  // The next start does not ask the peers for its log position.
  void SkipNextPositionQuery() { skips_position_query_ = true; }
  // Kills the server and replaces the contents of its drive.
  void ReplaceDrive(simulator::DriveContents contents);
  // Replaces them when the running process has closed its store, and is about to open it again.
  void ReplaceDriveAtReopen(simulator::DriveContents contents) {
    next_contents_ = std::move(contents);
  }

 private:
  void CreateProgram() override;
  void DestroyProgram() override;
  Task<Status> RunServer();
  Task<Status> ServeDrive();
  void HandleExit(Status status);

  simulator::Drive drive_;
  std::optional<simulator::DriveContents> next_contents_;
  MemorySnapshotFile snapshot_file_{drive_.contents().membership_snapshot};
  ServerOptions options_;
  StoreOptions store_options_;
  std::optional<Status> exit_status_;
  bool has_had_io_errors_ = false;
  bool skips_position_query_ = false;
  simulator::Scheduler::EventId exit_event_ = 0;
  std::unique_ptr<Store> store_;
  std::unique_ptr<StorageServer> server_;
  TaskScope scope_;
};

}  // namespace stripeflow::simulation
