#include <gmock/gmock.h>

#include "simulation/cluster/protection_audit.h"
#include "simulation/scenario.h"

// I19. A scenario fails on any wrong byte or size, and on any error of its calls.
namespace stripeflow::simulation {
namespace {

class FailureDomainTest : public testing::Test {
 protected:
  // Files of each width, whose size marks have every server as their home.
  void WriteFiles() {
    for (std::uint32_t index = 0; index < config_.server_count; ++index) {
      const std::string name = fmt::format("/file-{}", files_.size());
      TrackedFile& file =
          *files_.emplace_back(&scenario_->CreateFile(name, index % 2 == 0 ? 0 : index));
      scenario_->Write(file, {0, (20 + index) * kStripeSize + 5});
      scenario_->Write(file, {100, 200});
    }
  }
  void ExpectFilesIntact() {
    for (TrackedFile* file : files_) {
      const std::uint64_t size = scenario_->GetSize(*file, 1);
      EXPECT_EQ(scenario_->Read(*file, {0, size + 1}, 1).size(), size);
    }
  }
  void ExpectEachDomainCanBeLost() {
    SF_EXPECT_OK(AuditProtection(*scenario_));
    for (ServerId first = 0; first < config_.domain_count; ++first) {
      for (const ServerId id : scenario_->ListDomain(first)) GetServer(id).ReplaceDrive({});
      for (const ServerId id : scenario_->ListDomain(first)) GetServer(id).Start();
      ExpectFilesIntact();
      ASSERT_TRUE(scenario_->RunUntilHealthy());
    }
    ExpectFilesIntact();
  }
  void RestartInDomain(ServerId id, const std::string& name) {
    GetServer(id).Kill();
    GetServer(id).options().failure_domain = name;
    GetServer(id).Start();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
  }
  void WaitForProtection() { ASSERT_TRUE(scenario_->RunUntilDomainsAreProtected()); }
  ServerNode& GetServer(ServerId id) { return *scenario_->servers()[id]; }

  ClusterConfig config_ = {.server_count = 8, .domain_count = 4};
  std::optional<Scenario> scenario_;
  std::vector<TrackedFile*> files_;
};

TEST_F(FailureDomainTest, AllDisksOfEachDomainCanBeLostInTurn) {
  for (const std::uint32_t domain_count : {2, 3, 4}) {
    config_.domain_count = domain_count;
    files_.clear();
    scenario_.emplace(config_);
    WriteFiles();
    ExpectEachDomainCanBeLost();
  }
}

TEST_F(FailureDomainTest, CallsContinueWithoutOneDomainAndThenWithoutASecond) {
  config_.rebuild_delay = 0s;
  scenario_.emplace(config_);
  files_.push_back(&scenario_->CreateFile());
  scenario_->Write(*files_[0], {0, 100 * kStripeSize});
  for (const ServerId first : {1, 2}) {
    const std::vector<ServerId> lost = scenario_->ListDomain(first);
    for (const ServerId id : lost) GetServer(id).CutPower();
    const Duration delay = scenario_->MeasureTime([&] {
      scenario_->Write(*files_[0], {first * 40 * kStripeSize, 50 * kStripeSize});
    });
    EXPECT_LT(delay / 1ms, (config_.lease_duration + 6s) / 1ms);
    ExpectFilesIntact();
    for (const ServerId id : lost) {
      const auto is_rebuilt = [&] { return scenario_->GetView().FindServer(id)->shard.is_rebuilt; };
      ASSERT_TRUE(scenario_->RunUntil(is_rebuilt, 5min, "expected a rebuild"));
    }
  }
  ExpectFilesIntact();
}

TEST_F(FailureDomainTest, DataFromBeforeTheDomainsIsRegroupedAndOldViewsAreRefused) {
  config_.starts_without_domains = true;
  scenario_.emplace(config_);
  WriteFiles();
  for (ServerId id = 0; id < config_.server_count; ++id)
    RestartInDomain(id, config_.GetDomainName(id));
  EXPECT_FALSE(scenario_->GetView().are_domains_protected);
  EXPECT_FALSE(AuditProtection(*scenario_).ok());
  WaitForProtection();
  WriteFiles();
  ExpectEachDomainCanBeLost();
}

TEST_F(FailureDomainTest, DomainsTakeEffectOnceAServerWithoutOneIsRetired) {
  config_.starts_without_domains = true;
  scenario_.emplace(config_);
  WriteFiles();
  const ServerId lost_id = config_.server_count - 1;
  for (ServerId id = 0; id < lost_id; ++id) RestartInDomain(id, config_.GetDomainName(id));
  GetServer(lost_id).Kill();
  scenario_->Run(scenario_->SetEvacuating(lost_id, true));
  const auto wait_for_view = [&](const auto& is_expected) {
    for (int second = 0; second < 300 && !is_expected(scenario_->GetView()); ++second) {
      scenario_->RunFor(1s);
    }
    return is_expected(scenario_->GetView());
  };
  ASSERT_TRUE(
      wait_for_view([&](const auto& view) { return view.servers[lost_id].shard.is_rebuilt; }));
  MetaClient& meta = scenario_->client().meta();
  ASSERT_TRUE(
      scenario_->Run(meta.Call(RemoveServerRequest{lost_id}, meta.loop().Now() + 1min)).ok());
  ASSERT_TRUE(wait_for_view(std::mem_fn(&ClusterView::are_domains_protected)));
  for (const ServerId id : scenario_->ListDomain(0)) GetServer(id).ReplaceDrive({});
  for (const ServerId id : scenario_->ListDomain(0)) GetServer(id).Start();
  ExpectFilesIntact();
}

TEST_F(FailureDomainTest, ClientWithAnOldViewDoesNotUseTheOldDomains) {
  scenario_.emplace(config_);
  for (ServerId id = 4; id < 8; ++id) RestartInDomain(id, fmt::format("single-{}", id));
  WaitForProtection();
  WriteFiles();
  for (ServerId id = 4; id < 8; ++id) RestartInDomain(id, config_.GetDomainName(id));
  WaitForProtection();
  WriteFiles();
  ExpectEachDomainCanBeLost();
}

TEST_F(FailureDomainTest, LostHostIsReplacedByOneWithAnotherName) {
  scenario_.emplace(config_);
  WriteFiles();
  for (const ServerId id : {1, 5}) {
    GetServer(id).ReplaceDrive({});
    GetServer(id).options().failure_domain = "replacement";
  }
  GetServer(1).Start();
  scenario_->RunFor(20s);
  GetServer(5).Start();
  ExpectFilesIntact();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  scenario_->RunFor(3s);
  EXPECT_TRUE(scenario_->GetView().are_domains_protected);
  ExpectEachDomainCanBeLost();
}

// In the second round, the absent server's configured name differs from its name in force too.
TEST_F(FailureDomainTest, RebuiltHostIsReplacedDiskByDiskWithoutRegrouping) {
  config_.rebuild_delay = 0s;
  scenario_.emplace(config_);
  WriteFiles();
  const Revision domain_revision = scenario_->GetView().domain_revision;
  const auto get_info = [&](ServerId id) { return *scenario_->GetView().FindServer(id); };
  for (const char* name : {"first-replacement", "second-replacement"}) {
    for (const ServerId id : {1, 5}) GetServer(id).ReplaceDrive({});
    const auto is_rebuilt = [&] {
      return get_info(1).shard.is_rebuilt && get_info(5).shard.is_rebuilt;
    };
    ASSERT_TRUE(scenario_->RunUntil(is_rebuilt, 5min, "expected a rebuild"));
    for (const ServerId id : {1, 5}) {
      GetServer(id).options().failure_domain = name;
      GetServer(id).Start();
      const auto is_repaired = [&] {
        return get_info(id).HasLiveDisk() && !get_info(id).needs_repair;
      };
      ASSERT_TRUE(scenario_->RunUntil(is_repaired, 5min, "expected a repair"));
      scenario_->RunFor(3s);
      ASSERT_EQ(scenario_->GetView().domain_revision, domain_revision) << name;
    }
  }
  ExpectEachDomainCanBeLost();
}

TEST_F(FailureDomainTest, DiskThatMovesSplitsItsDomainOnceTheOtherDiskIsBack) {
  config_.rebuild_delay = 0s;
  scenario_.emplace(config_);
  WriteFiles();
  GetServer(5).Kill();
  const auto is_rebuilt = [&] { return scenario_->GetView().FindServer(5)->shard.is_rebuilt; };
  ASSERT_TRUE(scenario_->RunUntil(is_rebuilt, 5min, "expected a rebuild"));
  GetServer(1).Kill();
  GetServer(1).options().failure_domain = "other";
  GetServer(1).Start();
  scenario_->RunFor(20s);
  EXPECT_EQ(scenario_->GetView().CountDomains(), config_.domain_count);
  GetServer(5).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  WaitForProtection();
  EXPECT_EQ(scenario_->GetView().CountDomains(), config_.domain_count + 1);
  ExpectFilesIntact();
}

TEST_F(FailureDomainTest, FileWithinOneDomainKeepsTheClusterUnprotectedUntilItIsDeleted) {
  config_ = {.server_count = 6, .domain_count = 1};
  scenario_.emplace(config_);
  TrackedFile& file = scenario_->CreateFile("/file", 1);
  scenario_->Write(file, {0, kStripeSize});
  for (ServerId id = 0; id < config_.server_count; ++id) {
    if (std::ranges::count(file.handle.layout.servers, id) == 0) RestartInDomain(id, "second");
  }
  scenario_->RunFor(1min);
  for (const ServerInfo& server : scenario_->GetView().servers) {
    EXPECT_EQ(server.has_single_domain_file,
              std::ranges::count(file.handle.layout.servers, server.id) != 0);
  }
  SF_EXPECT_OK(
      scenario_->Run(scenario_->client().Move("/file", std::string(kNoName), kLongTimeout)));
  WaitForProtection();

  // The loss of that domain takes every tombstone of the file. The restarts drop the cached events.
  scenario_->RunFor(1min);
  for (const auto& meta : scenario_->metas()) {
    meta->Kill();
    meta->Start();
  }
  for (const ServerId id : file.handle.layout.servers) GetServer(id).ReplaceDrive({});
  for (const ServerId id : file.handle.layout.servers) GetServer(id).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  const auto read = scenario_->Run(scenario_->client().Read(file, {{0, 100}}, 10s));
  EXPECT_EQ(read.status().code(), ESTALE) << read.status().message();
}

}  // namespace
}  // namespace stripeflow::simulation
