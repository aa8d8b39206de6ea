#pragma once

#include <gtest/gtest.h>

#include <list>
#include <memory>
#include <optional>

#include "meta/meta_service.h"
#include "meta_client/meta_client.h"
#include "server/storage_server.h"
#include "simulator/drive.h"
#include "simulator/memory_snapshot_file.h"
#include "simulator/memory_store.h"
#include "unit/server/raw_client.h"

namespace stripeflow {

inline constexpr Duration kTestLeaseDuration = 4s;
inline constexpr Duration kTestVersionLifetime = 5min;
inline constexpr std::size_t kTestBufferCount = 64;

// A running storage server. Destroying it is a crash.
struct ServerProcess {
  ServerProcess(simulator::Simulator& simulator, const std::string& host, simulator::Drive& drive,
                ServerOptions options, const StoreOptions& store_options);

  simulator::Process process;
  std::unique_ptr<Store> store;
  MemorySnapshotFile snapshot_file;
  StorageServer server;
  std::optional<Status> outcome;  // Of Run.
  TaskScope scope;
};

// The production server, store and metadata service in the simulator, without parity.
class ServerFixture : public testing::Test {
 protected:
  ServerFixture();

  template <typename T>
  T Run(Task<T> task) {
    return simulator_.RunTask(std::move(task));
  }
  // Starts server 0 with `options_`, and runs until it serves or has failed.
  Status StartServer();
  Status WaitUntilStarted(ServerProcess& process);
  // StartServer, and creates `file_`.
  void StartCluster();
  void CutServerPower();
  Status StopServer();
  ServerStatus GetStatus() const { return server_->server.GetStatus(); }

  RawClient& AddClient();
  FileId CreateFile(const std::string& name);
  // Commits a truncate of `file_` and waits until the server has applied it.
  void TruncateFile(std::uint64_t size);
  std::string GenerateData(std::size_t size);

  // These use `client_` and `file_`, and fail the test on an error.
  void Write(std::uint64_t offset, const std::string& data);
  std::string Read(std::uint64_t offset, std::uint64_t size);
  std::uint64_t GetSize();
  Ready OpenWrite(RawStream& stream, const WriteRequest& request);

  simulator::Simulator simulator_{/*seed=*/1};
  const Credentials credentials_{.secret = {std::byte{7}}};
  simulator::Process meta_process_{simulator_, "meta"};
  MemoryDatabase database_;
  MemoryStore meta_store_{meta_process_.loop(), database_};
  std::unique_ptr<MetaService> meta_service_;

  simulator::Drive drive_{simulator_};
  ServerOptions options_;
  StoreOptions store_options_{.capacity = 256 * kMiB, .chunk_size = kTestChunkSize};
  std::unique_ptr<ServerProcess> server_;

  RawClient client_{simulator_, "client", credentials_};
  MetaClient meta_{
      client_.process().loop(), client_.process().network(), credentials_, {"meta:7000"}};
  std::list<RawClient> other_clients_;
  FileId file_ = 0;
};

}  // namespace stripeflow
