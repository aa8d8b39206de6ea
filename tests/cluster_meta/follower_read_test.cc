#include <httplib.h>

#include "cluster_meta/etcd_fixture.h"
#include "etcd/certificates.h"
#include "etcd/log_ordered_store.h"
#include "net/socket_address.h"

namespace stripeflow::test {
namespace {

constexpr std::uint32_t kMemberCount = 3;
constexpr std::size_t kKeyCount = kMaxTransactionOperationCount;

class FollowerReadTest : public EtcdFixture {
 protected:
  FollowerReadTest() : EtcdFixture(kMemberCount) {
    // From then on the store looks for the leader.
    GetValue(loop_->RunTask(database_->GetStatus()));
  }

  double FetchMetric(std::size_t member_index, const std::string& name) const {
    const HostAndPort member = GetValue(SplitAddress(addresses_.etcd[member_index]));
    const CertificatePaths paths(GetCertificateDirectory());
    httplib::SSLClient client(kEtcdServerName, std::stoi(member.port), paths.certificate,
                              paths.private_key);
    client.set_hostname_addr_map({{kEtcdServerName, member.host}});
    client.set_ca_cert_path(paths.authority);
    const httplib::Result response = client.Get("/metrics");
    const std::string body = response ? response->body : "";
    return std::stod(body.substr(body.find('\n' + name + ' ')).substr(name.size() + 2));
  }
  std::vector<std::uint32_t> ListFollowers() const {
    std::vector<std::uint32_t> indexes;
    for (std::uint32_t index = 0; index < kMemberCount; ++index) {
      if (FetchMetric(index, "etcd_server_is_leader") == 0) indexes.push_back(index);
    }
    return indexes;
  }
  double CountSentBytes(std::size_t member_index) const {
    return FetchMetric(member_index, "etcd_network_client_grpc_sent_bytes_total");
  }

  void WriteAndReadBatch(const std::string& value) {
    ASSERT_TRUE(IsOk(loop_->RunTask(store_.Execute({.puts = {{"key", value}}}))));
    const Transaction read{.reads = std::vector<KeyRange>(kKeyCount, {"key"})};
    const TransactionResult result = GetValue(loop_->RunTask(store_.Execute(read)));
    EXPECT_EQ(result.ranges.at(kKeyCount - 1).entries.at(0).value, value);
  }

  const std::unique_ptr<KeyValueDatabase> database_ =
      GetValue(CreateEtcdStore(*loop_, addresses_.etcd, GetCertificateDirectory()));
  LogOrderedStore store_{*database_};
};

TEST_F(FollowerReadTest, EachFollowerAnswersLargeBatches) {
  const std::vector<std::uint32_t> followers = ListFollowers();
  const TimePoint deadline = GetDeadline();
  for (const std::uint32_t index : followers) {
    // A reply has at least 20 bytes for each key.
    const double expected_bytes = CountSentBytes(index) + 20 * kKeyCount;
    while (CountSentBytes(index) < expected_bytes) {
      ASSERT_LT(loop_->Now(), deadline) << "index=" << index;
      WriteAndReadBatch("value");
    }
  }
}

TEST_F(FollowerReadTest, APausedFollowerGivesNoErrorAndNoOldValue) {
  for (const std::uint32_t index : ListFollowers()) {
    cluster_.Pause({Role::kEtcd, index});
    for (int count = 0; count < 4; ++count) WriteAndReadBatch(fmt::format("paused-{}", count));
    cluster_.Resume({Role::kEtcd, index});
    for (int count = 0; count < 4; ++count) WriteAndReadBatch(fmt::format("resumed-{}", count));
  }
}

}  // namespace
}  // namespace stripeflow::test
