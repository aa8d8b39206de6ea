#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "meta/meta_service.h"
#include "meta/schema.h"
#include "meta_client/meta_client.h"
#include "simulator/memory_store.h"
#include "simulator/simulator.h"

namespace stripeflow::meta {

// What the stores of all services do to transactions.
struct StoreFaults {
  Duration request_delay = 1ms;
  // What the stores report about etcd's disk.
  std::optional<Duration> flush_latency;
  bool is_unavailable = false;
  // Transactions still succeed, but their log position stays unknown.
  bool is_status_unavailable = false;
  // That a write is executed twice, as after a failover between etcd members.
  double duplicate_probability = 0;
  // That a write fails, and is executed up to 2 s later.
  double late_probability = 0;
  // If set, it answers the transactions without writes, as a deposed leader may.
  std::optional<MemoryDatabase> stale_database;
};

// Three metadata services over one in-memory store, and a client, in the simulator.
class MetaFixture : public testing::Test {
 protected:
  static constexpr std::size_t kServiceCount = 3;
  static constexpr Duration kLeaseExpiryTime = 13s;

  struct ServiceProcess {
    std::unique_ptr<simulator::Process> process;
    std::unique_ptr<KeyValueDatabase> store;
    std::unique_ptr<MetaService> service;
  };
  struct ClientProcess {
    ClientProcess(simulator::Simulator& simulator, const std::string& host,
                  const std::vector<std::string>& addresses, const Credentials& credentials)
        : process(simulator, host),
          meta(process.loop(), process.network(), credentials, addresses) {}
    simulator::Process process;
    MetaClient meta;
  };

  explicit MetaFixture(Redundancy redundancy = Redundancy::kParity, std::uint64_t seed = 1);

  Status StartService(std::size_t index, MetaServiceOptions options);
  void StopService(std::size_t index);
  // The client uses all services, or only the one at `service_index`.
  std::unique_ptr<ClientProcess> StartClient(const std::string& host,
                                             std::optional<std::size_t> service_index = {},
                                             Credentials credentials = {});

  TimePoint GetDeadline() const { return simulator_.Now() + 30s; }
  template <typename T>
  T RunTask(Task<T> task) {
    return simulator_.RunTask(std::move(task));
  }
  template <typename Request>
  Result<typename Request::Reply> Call(const Request& request) {
    return RunTask(client_->meta.Call(request, GetDeadline()));
  }
  // Returns the errno value of the call, or 0.
  template <typename Request>
  int GetCode(const Request& request) {
    return Call(request).status().code();
  }

  Result<FileInfo> Create(const std::string& path, FileType type = FileType::kRegular,
                          const std::string& symlink_target = "");
  Result<FileInfo> LookUp(const std::string& path, bool follows_symlink = false);
  int Remove(const std::string& path, bool is_directory = false);
  int Rename(const std::string& source, const std::string& target, bool allows_replace = true);
  Result<TruncateReply> CommitTruncate(const FileInfo& file, std::uint64_t size,
                                       bool hides_nothing = false);
  std::vector<std::string> ListNames(const std::string& path);
  ClusterView GetView() { return *Call(GetClusterViewRequest()); }
  // Reads all pages.
  std::vector<FileEvent> ReadEvents(ServerId server, Revision after_revision = 0);
  std::size_t CountKeys(const Table& table);

  RegisterRequest MakeRegistration(ServerId server);
  Result<RegisterReply> Register(const RegisterRequest& request);
  // Registers the servers 0 to `count` - 1. They send `heartbeats_` until their entry is erased.
  void StartServers(ServerId count);

  simulator::Simulator simulator_;
  MemoryDatabase database_;
  StoreFaults faults_;
  std::vector<ServiceProcess> services_{kServiceCount};
  std::unique_ptr<ClientProcess> client_;
  std::map<ServerId, HeartbeatRequest> heartbeats_;

 private:
  Task<> SendHeartbeats(MetaClient& client, ServerId server);

  std::vector<std::unique_ptr<ClientProcess>> servers_;
  TaskScope tasks_;
};

}  // namespace stripeflow::meta
