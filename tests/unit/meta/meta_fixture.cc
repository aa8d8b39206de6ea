#include "unit/meta/meta_fixture.h"

#include <spdlog/spdlog.h>

namespace stripeflow::meta {
namespace {

std::string GetServiceAddress(std::size_t index) { return fmt::format("meta{}:7000", index); }

class FaultyStore final : public KeyValueDatabase {
 public:
  FaultyStore(simulator::Simulator& simulator, EventLoop& loop, MemoryDatabase& database,
              const StoreFaults& faults)
      : simulator_(simulator), loop_(loop), database_(database), faults_(faults) {}

  Task<Result<TransactionResult>> Execute(Transaction transaction) override {
    co_await SleepFor(loop_, AddJitter(loop_, faults_.request_delay));
    if (faults_.is_unavailable) {
      co_await SleepFor(loop_, 2s);
      co_return MakeError(kMetaUnavailableError, "injected outage");
    }
    if (!transaction.has_writes() && faults_.stale_database) {
      co_return MemoryDatabase(*faults_.stale_database).Apply(transaction);
    }
    if (transaction.has_writes() && DrawFault(faults_.late_probability)) {
      simulator_.ScheduleAfter(AddJitter(loop_, 2s) - 1s, [&database = database_, transaction] {
        EXPECT_TRUE(database.Apply(transaction).ok());
      });
      co_return MakeError(kMetaUnavailableError, "injected timeout");
    }
    if (transaction.has_writes() && DrawFault(faults_.duplicate_probability)) {
      EXPECT_TRUE(database_.Apply(transaction).ok());
    }
    Result<TransactionResult> result = database_.Apply(transaction);
    EXPECT_TRUE(result.ok()) << result.status().message();
    co_await SleepFor(loop_, AddJitter(loop_, 1ms));
    co_return result;
  }
  Task<Result<DatabaseStatus>> GetStatus() override {
    if (faults_.is_status_unavailable)
      co_return MakeError(kMetaUnavailableError, "injected outage");
    co_return database_.GetStatus();
  }
  std::optional<Duration> GetFlushLatency() const override { return faults_.flush_latency; }
  Task<Status> Compact(Revision /*revision*/) override { co_return database_.Compact(); }

 private:
  bool DrawFault(double probability) {
    return static_cast<double>(loop_.GenerateRandom() % 1000) < probability * 1000;
  }

  simulator::Simulator& simulator_;
  EventLoop& loop_;
  MemoryDatabase& database_;
  const StoreFaults& faults_;
};

}  // namespace

MetaFixture::MetaFixture(Redundancy redundancy, std::uint64_t seed) : simulator_(seed) {
  spdlog::set_level(spdlog::level::err);
  for (std::size_t index = 0; index < kServiceCount; ++index) {
    EXPECT_TRUE(StartService(index, {.redundancy = redundancy}).ok());
  }
  client_ = StartClient("client");
}

Status MetaFixture::StartService(std::size_t index, MetaServiceOptions options) {
  StopService(index);
  ServiceProcess& entry = services_[index];
  entry.process = std::make_unique<simulator::Process>(simulator_, fmt::format("meta{}", index));
  EventLoop& loop = entry.process->loop();
  entry.store = std::make_unique<FaultyStore>(simulator_, loop, database_, faults_);
  options.listen_address = GetServiceAddress(index);
  SF_ASSIGN_OR_RETURN(entry.service, RunTask(MetaService::Create(loop, entry.process->network(),
                                                                 *entry.store, options)));
  return {};
}

void MetaFixture::StopService(std::size_t index) {
  services_[index].service.reset();
  services_[index].store.reset();
  services_[index].process.reset();
}

std::unique_ptr<MetaFixture::ClientProcess> MetaFixture::StartClient(
    const std::string& host, std::optional<std::size_t> service_index, Credentials credentials) {
  std::vector<std::string> addresses;
  for (std::size_t index = 0; index < kServiceCount; ++index) {
    if (service_index.value_or(index) == index) addresses.push_back(GetServiceAddress(index));
  }
  return std::make_unique<ClientProcess>(simulator_, host, addresses, credentials);
}

Result<FileInfo> MetaFixture::Create(const std::string& path, FileType type,
                                     const std::string& symlink_target) {
  SF_ASSIGN_OR_RETURN(
      CreateReply reply,
      Call(CreateRequest{.path = {.path = path}, .type = type, .symlink_target = symlink_target}));
  return std::move(reply.file);
}

Result<FileInfo> MetaFixture::LookUp(const std::string& path, bool follows_symlink) {
  return Call(LookupRequest{{.path = path}, follows_symlink});
}

int MetaFixture::Remove(const std::string& path, bool is_directory) {
  return RunTask(client_->meta.Remove({{.path = path}, is_directory}, GetDeadline()))
      .status()
      .code();
}

int MetaFixture::Rename(const std::string& source, const std::string& target, bool allows_replace) {
  const RenameRequest request{{.path = source}, {.path = target}, allows_replace};
  return RunTask(client_->meta.Rename(request, GetDeadline())).status().code();
}

Result<TruncateReply> MetaFixture::CommitTruncate(const FileInfo& file, std::uint64_t size,
                                                  bool hides_nothing) {
  std::vector<Version> versions;
  for (const ServerId server : file.layout.servers) versions.push_back(MakeStamp(1, server));
  TruncateRequest request{file.id, file.last_truncate.revision, size, versions};
  request.hides_nothing = hides_nothing;
  return Call(request);
}

std::vector<std::string> MetaFixture::ListNames(const std::string& path) {
  std::vector<std::string> names;
  const auto entries = RunTask(client_->meta.ReadDirectory({.path = path}, GetDeadline()));
  for (const DirectoryEntry& entry : *entries) names.push_back(entry.name);
  return names;
}

std::vector<FileEvent> MetaFixture::ReadEvents(ServerId server, Revision after_revision) {
  std::vector<FileEvent> events;
  FileEventPage page{.through_revision = after_revision, .has_more = true};
  while (page.has_more) {
    page = *Call(GetFileEventsRequest{server, page.through_revision});
    events.insert(events.end(), page.events.begin(), page.events.end());
  }
  return events;
}

std::size_t MetaFixture::CountKeys(const Table& table) {
  return database_.Apply({.reads = {table.GetRange()}})->ranges[0].entries.size();
}

RegisterRequest MetaFixture::MakeRegistration(ServerId server) {
  return {.server = server,
          .address = fmt::format("server{}:7000", server),
          .cluster_id = GetView().settings.cluster_id,
          .disk_id = 100 + server,
          .lock_identity = fmt::format("lock{}", server)};
}

Result<RegisterReply> MetaFixture::Register(const RegisterRequest& request) {
  return RunTask(client_->meta.Register(request, GetDeadline()));
}

void MetaFixture::StartServers(ServerId count) {
  for (ServerId server = 0; server < count; ++server) {
    heartbeats_[server] = {server, Register(MakeRegistration(server))->incarnation};
    servers_.push_back(StartClient(fmt::format("server{}", server)));
    tasks_.Spawn(SendHeartbeats(servers_.back()->meta, server));
  }
  simulator_.RunFor(100ms);
}

Task<> MetaFixture::SendHeartbeats(MetaClient& client, ServerId server) {
  while (true) {
    if (heartbeats_.contains(server)) {
      const Result<HeartbeatReply> reply = co_await client.Call(heartbeats_[server], GetDeadline());
      if (reply.ok() && heartbeats_.contains(server)) {
        if (reply->view) heartbeats_[server].known_view_revision = reply->view->revision;
        heartbeats_[server].witness = {reply->generation, reply->lease_revision};
      }
    }
    co_await SleepFor(client.loop(), kHeartbeatInterval);
  }
}

}  // namespace stripeflow::meta
