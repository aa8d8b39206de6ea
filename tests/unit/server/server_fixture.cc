#include "unit/server/server_fixture.h"

#include <spdlog/spdlog.h>

#include <random>

namespace stripeflow {
namespace {

ServerOptions WithHost(ServerOptions options, const std::string& host,
                       SnapshotFile& snapshot_file) {
  options.snapshot_file = &snapshot_file;
  options.listen_address = host + ":7000";
  options.lock_id = host;
  return options;
}

template <typename T>
T GetValue(Result<T> result) {
  EXPECT_TRUE(result.ok()) << result.status().message();
  return result.ok() ? std::move(*result) : T();
}

}  // namespace

ServerProcess::ServerProcess(simulator::Simulator& simulator, const std::string& host,
                             simulator::Drive& drive, ServerOptions options,
                             const StoreOptions& store_options)
    : process(simulator, host),
      store(*simulator.RunTask(
          OpenStore(process.loop(), drive.OpenDevices(process.loop()), store_options))),
      snapshot_file(drive.contents().membership_snapshot),
      server(process.loop(), process.network(), *store,
             WithHost(std::move(options), host, snapshot_file)) {
  scope.Spawn(server.Run(), [this](Status status) { outcome = std::move(status); });
}

ServerFixture::ServerFixture() {
  spdlog::set_level(spdlog::level::err);
  meta_service_ =
      *Run(MetaService::Create(meta_process_.loop(), meta_process_.network(), meta_store_,
                               {.listen_address = "meta:7000",
                                .cluster_key = credentials_.secret,
                                .redundancy = Redundancy::kNone,
                                .chunk_size = kTestChunkSize,
                                .version_lifetime_ms = kTestVersionLifetime / 1ms,
                                .lease_duration_ms = kTestLeaseDuration / 1ms}));
  options_.meta_addresses = {"meta:7000"};
  options_.cluster_key = credentials_.secret;
  options_.flows.write_pool_size = kTestBufferCount * kTestChunkSize;
  options_.flows.read_pool_size = kTestBufferCount * kTestChunkSize;
}

Status ServerFixture::StartServer() {
  server_.reset();
  server_ = std::make_unique<ServerProcess>(simulator_, "server", drive_, options_, store_options_);
  client_.channel().Disconnect("the server restarted");
  return WaitUntilStarted(*server_);
}

Status ServerFixture::WaitUntilStarted(ServerProcess& process) {
  EXPECT_TRUE(simulator_.RunUntil([&] {
    return process.outcome || process.server.GetStatus().state == ServerState::kHealthy;
  }));
  return process.outcome.value_or(Status());
}

void ServerFixture::StartCluster() {
  const Status status = StartServer();
  ASSERT_TRUE(status.ok()) << status.message();
  file_ = CreateFile("file");
}

void ServerFixture::CutServerPower() {
  server_.reset();
  drive_.LosePower();
}

Status ServerFixture::StopServer() {
  server_->server.RequestStop();
  EXPECT_TRUE(simulator_.RunUntil([&] { return server_->outcome.has_value(); }));
  return *std::exchange(server_, nullptr)->outcome;
}

RawClient& ServerFixture::AddClient() {
  return other_clients_.emplace_back(simulator_, fmt::format("client{}", other_clients_.size()),
                                     credentials_);
}

FileId ServerFixture::CreateFile(const std::string& name) {
  const CreateRequest request{.path = {.path = name}};
  return GetValue(Run(meta_.Call(request, simulator_.Now() + 1min))).file.id;
}

void ServerFixture::TruncateFile(std::uint64_t size) {
  const TimePoint deadline = simulator_.Now() + 1min;
  const FileInfo file = GetValue(Run(meta_.Call(LookupRequest{{file_}}, deadline)));
  const TruncateGrant grant = GetValue(Run(client_.Call(TruncateVersionRequest{file_})));
  const TruncateRequest request{file_, file.last_truncate.revision, size, {grant.version}};
  const Revision revision = GetValue(Run(meta_.Call(request, deadline))).last_truncate.revision;
  EXPECT_EQ(GetValue(Run(client_.Call(SizeRequest{file_, revision}))).truncate_revision, revision);
}

std::string ServerFixture::GenerateData(std::size_t size) {
  std::mt19937_64 random(client_.process().loop().GenerateRandom());
  std::string data(size, '\0');
  for (char& byte : data) byte = static_cast<char>(random());
  return data;
}

void ServerFixture::Write(std::uint64_t offset, const std::string& data) {
  WriteRequest request = MakeWriteRequest(file_, data.size());
  request.mark = SizeMark{.end = offset + data.size()};
  GetValue(Run(client_.Write(request, offset, data)));
}

std::string ServerFixture::Read(std::uint64_t offset, std::uint64_t size) {
  return GetValue(Run(client_.Read({file_}, {{offset, size}})));
}

std::uint64_t ServerFixture::GetSize() {
  return GetValue(Run(client_.Call(SizeRequest{file_}))).size;
}

Ready ServerFixture::OpenWrite(RawStream& stream, const WriteRequest& request) {
  stream.Send(request);
  return GetValue(Run(stream.Receive<Ready>()));
}

}  // namespace stripeflow
