#include "simulation/cluster/server_node.h"

#include <spdlog/spdlog.h>

namespace stripeflow::simulation {

ServerNode::ServerNode(Environment& environment, std::string host, ServerId id)
    : Node(environment, std::move(host)),
      drive_(environment.simulator),
      store_options_(environment.config.store) {
  drive_.options() = environment.config.drive;
  options_.server_id = id;
  options_.listen_address = this->host() + ":7001";
  options_.meta_addresses = environment.meta_addresses;
  options_.cluster_key = environment.cluster_key;
  if (!environment.config.starts_without_domains) {
    options_.failure_domain = environment.config.GetDomainName(id);
  }
  options_.lock_id = this->host();
  options_.snapshot_file = &snapshot_file_;
  options_.stall_timeout = environment.config.stall_timeout;
  options_.failover_timeout = environment.config.failover_timeout;
  options_.scan_page_size = environment.config.scan_page_size;
  options_.reserve_policy = environment.config.reserve_policy;
  options_.rebuild_percent = environment.config.rebuild_percent;
  options_.flows = environment.config.flows;
  store_options_.chunk_size = environment.config.chunk_size;
  store_options_.records_commits_in_superblock =
      environment.config.redundancy != Redundancy::kParity;
}

void ServerNode::CutPower() {
  Node::CutPower();
  drive_.LosePower();
  options_.lock_id += '+';  // The lock's name includes the boot id.
}

void ServerNode::InjectIoErrors(double simulator::DriveOptions::*field, double probability) {
  spdlog::info("{}: I/O error probability {}", host(), probability);
  drive_.options().*field = probability;
  has_had_io_errors_ = environment().history.allowances().has_io_errors = true;
}

void ServerNode::RequestStop() {
  spdlog::info("{}: stop", host());
  if (server_) server_->RequestStop();
}

void ServerNode::ReplaceDrive(simulator::DriveContents contents) {
  Kill();
  spdlog::info("{}: drive {}", host(), contents.log.last_write_id() == 0 ? "wiped" : "rolled back");
  drive_.contents() = std::move(contents);
  drive_.LosePower();
  environment().history.allowances().is_disk_damaged = true;
}

void ServerNode::CreateProgram() {
  exit_status_.reset();
  scope_.Spawn(RunServer(), [this](Status status) { HandleExit(std::move(status)); });
}

void ServerNode::DestroyProgram() {
  if (server_) environment().coverage.AddServer(server_->GetStatus());
  environment().simulator.Cancel(exit_event_);
  scope_.CancelAll();
  server_.reset();
  store_.reset();
}

// Like the server command.
Task<Status> ServerNode::RunServer() {
  options_.delayed_return_count = 0;
  options_.previous_position = 0;
  for (options_.absence_count = 0;; ++options_.absence_count) {
    const Status status = co_await ServeDrive();
    if (status.code() != kShardMovedError) co_return status;
    options_.delayed_return_count = server_->GetDelayedReturnCount();
    options_.previous_position = std::max(options_.previous_position, store_->GetPosition());
    server_.reset();
    store_.reset();
    if (next_contents_) drive_.contents() = *std::exchange(next_contents_, std::nullopt);
  }
}

Task<Status> ServerNode::ServeDrive() {
  // The operator gives up the disks of a test that loses more than parity covers.
  if (environment().config.redundancy == Redundancy::kParity) {
    options_.accepts_data_loss |= environment().history.allowances().has_lost_data;
  }
  EventLoop& loop = process().loop();
  Task<Result<std::unique_ptr<Store>>> open =
      OpenStore(loop, drive_.OpenDevices(loop), store_options_);
  SF_CO_ASSIGN_OR_RETURN(store_, co_await open);
  options_.queries_peer_positions = !std::exchange(skips_position_query_, false);
  server_ = std::make_unique<StorageServer>(loop, process().network(), *store_, options_);
  co_return co_await server_->Run();
}

void ServerNode::HandleExit(Status status) {
  spdlog::info("{}: exit with code {} {}", host(), status.code(), status.message());
  exit_status_ = std::move(status);
  process().Pause();
  exit_event_ = environment().simulator.ScheduleAfter(0s, [this] { Kill(); });
}

}  // namespace stripeflow::simulation
