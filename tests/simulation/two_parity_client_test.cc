#include <gmock/gmock.h>

#include "protocol/parity_code.h"
#include "simulation/cluster/store_contents.h"
#include "simulation/failover_fixture.h"

// What clients store and read in a cluster with two rows of parity.
namespace stripeflow::simulation {
namespace {

class TwoParityClientTest : public FailoverTest {
 protected:
  TwoParityClientTest() { config_ = {.server_count = 8, .parity_count = 2}; }

  // Expects that each fragment is in a group whose rows and members are in distinct domains, and
  // returns the number of groups that have both rows.
  std::size_t ExpectBothRowsOfEachFragment() {
    struct StoredRow {
      ServerId holder = kNoServer;
      const ParityGroup* group = nullptr;
    };
    const std::vector<FileRecords> all_records = ListAllRecords(*scenario_);
    std::map<GroupId, StoredRow> rows;
    std::set<FragmentKey> unprotected_keys;
    for (const FileRecords& records : all_records) {
      for (const StoredGroup& stored : records.groups)
        EXPECT_TRUE(rows.emplace(stored.group.id, StoredRow{records.server, &stored.group}).second);
      for (const StoredFragment& stored : records.fragments)
        unprotected_keys.insert(stored.entry.fragment.GetKey());
    }
    const auto get_domain = [&](ServerId id) { return scenario_->ListDomain(id)[0]; };
    std::size_t group_count = 0;
    for (const auto& [id, row] : rows) {
      const auto other = rows.find(GetOtherRowId(id));
      if (GetParityRow(id, 2) != 0 || other == rows.end()) continue;
      ++group_count;
      EXPECT_EQ(Encode(row.group->members), Encode(other->second.group->members));
      std::set<ServerId> domains = {get_domain(row.holder)};
      EXPECT_TRUE(domains.insert(get_domain(other->second.holder)).second);
      for (const GroupMember& member : row.group->members) {
        const ServerId location = member.delegate ? member.delegate->server : member.fragment.home;
        EXPECT_TRUE(domains.insert(get_domain(location)).second);
        unprotected_keys.erase(member.fragment.GetKey());
      }
    }
    EXPECT_THAT(unprotected_keys, testing::SizeIs(0));
    return group_count;
  }

  void StartWithEmptyFile(std::uint32_t stripe_count = 0) {
    config_.rebuild_delay = kNeverRebuilds;
    scenario_.emplace(config_);
    file_ = &scenario_->CreateFile("/file", stripe_count);
  }
  ServerNode& GetLayoutServer(std::size_t index) {
    return GetServer(file_->handle.layout.servers.at(index));
  }
};

TEST_F(TwoParityClientTest, WideWriteLeavesTwoDomainsOfEachGroupToItsRows) {
  StartWithEmptyFile();
  scenario_->Write(*file_, {0, 24 * kStripeSize});
  EXPECT_EQ(ExpectBothRowsOfEachFragment(), 4);
}

TEST_F(TwoParityClientTest, RowsAreInDistinctDomainsOfSeveralServers) {
  config_.server_count = 10;
  config_.domain_count = 5;
  StartWithEmptyFile();
  scenario_->Write(*file_, {100, kFileSize});
  ExpectBothRowsOfEachFragment();
}

TEST_F(TwoParityClientTest, ThreeServersStoreThreeCopies) {
  config_.server_count = 3;
  StartWithEmptyFile();
  scenario_->Write(*file_, {0, 6 * kStripeSize});
  EXPECT_EQ(ExpectBothRowsOfEachFragment(), 6);
  ExpectFileIntact();
}

TEST_F(TwoParityClientTest, ConcurrentSmallWritesShareBothRows) {
  constexpr std::size_t kWriteCount = 32;
  StartWithEmptyFile();
  std::vector<std::shared_ptr<std::optional<Status>>> writes;
  for (std::size_t index = 0; index < kWriteCount; ++index) {
    const Extent extent = {index * kStripeSize, 100 + index};
    writes.push_back(scenario_->Start(scenario_->client().Write(*file_, {extent}, kLongTimeout)));
  }
  for (const auto& write : writes) SF_EXPECT_OK(scenario_->Wait(write));
  EXPECT_LT(ExpectBothRowsOfEachFragment(), kWriteCount);
}

TEST_F(TwoParityClientTest, WriteReplacesTwoHoldersThatAreDown) {
  config_.has_failover = false;
  StartWithEmptyFile();
  GetLayoutServer(6).Kill();
  GetLayoutServer(7).Kill();
  for (std::uint64_t row = 0; row < 4; ++row)
    scenario_->Write(*file_, {row * 8 * kStripeSize, 6 * kStripeSize});
  GetLayoutServer(6).Start();
  GetLayoutServer(7).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  ExpectBothRowsOfEachFragment();
  ExpectFileIntact();
}

// Any two servers are two members of a group, a member and a holder, or both holders.
TEST_F(TwoParityClientTest, ClientDecodesTheDataOfAnyTwoAbsentServers) {
  config_.server_count = 6;
  for (ServerId first = 0; first < config_.server_count; ++first) {
    for (ServerId second = 0; second < first; ++second) {
      Start(kNeverRebuilds);
      GetServer(first).CutPower();
      GetServer(second).CutPower();
      WaitForFailover(first);
      WaitForFailover(second);
      ExpectFileIntact();
      const ClientStatistics& statistics = scenario_->client(1).statistics();
      const std::uint64_t initial_count = statistics.reconstructed_byte_count;
      ExpectFileIntact();
      EXPECT_EQ(statistics.reconstructed_byte_count - initial_count, kFileSize / 3);
      ExpectAllCallsSucceed();
    }
  }
}

TEST_F(TwoParityClientTest, ReadSurvivesAnAbsentServerAndChecksumErrorsOnAnother) {
  Start(kNeverRebuilds);
  scenario_->FlipBitOfEachRecord(GetServer(2));
  GetServer(5).CutPower();
  ExpectFileIntact();
}

TEST_F(TwoParityClientTest, ReadWaitsWhileThreeServersAreAbsent) {
  Start(kNeverRebuilds);
  for (const ServerId id : {1, 2}) {
    GetServer(id).CutPower();
    WaitForFailover(id);
  }
  GetServer(3).CutPower();
  ExpectReadToTimeOut();
  GetServer(3).Start();
  ExpectFileIntact();
}

TEST_F(TwoParityClientTest, SizeIsKnownWithoutAnyTwoServersButNotWithoutThree) {
  for (const std::uint32_t server_count : {3, 4, 5}) {
    for (ServerId first = 0; first < server_count; ++first) {
      for (ServerId second = 0; second < first; ++second) {
        config_.server_count = server_count;
        config_.has_failover = false;
        StartWithEmptyFile();
        scenario_->Write(*file_, {kFileSize, 1});
        GetServer(first).CutPower();
        GetServer(second).CutPower();
        EXPECT_EQ(scenario_->GetSize(*file_, 1), kFileSize + 1);
      }
    }
  }
  GetServer(0).CutPower();
  EXPECT_EQ(scenario_->Run(scenario_->client().GetSize(*file_, 5s)).status().code(), ETIMEDOUT);
}

}  // namespace
}  // namespace stripeflow::simulation
