#include <filesystem>

#include "cluster_meta/etcd_fixture.h"
#include "etcd/certificates.h"

namespace stripeflow::test {
namespace {

class AccessTest : public EtcdFixture {
 protected:
  AccessTest() : EtcdFixture(1) {}

  // Returns whether etcd answers an HTTP request from a client that has `arguments`.
  static bool IsAnswered(const std::string& url, Arguments arguments) {
    arguments.insert(arguments.begin(), {"curl", "--silent", "--fail", "--http1.1", "--noproxy",
                                         "*", url + "/version"});
    return RunCommand(arguments).ok();
  }
};

TEST_F(AccessTest, EtcdAcceptsOnlyTheCertificateOfItsCluster) {
  const CertificatePaths own(GetCertificateDirectory());
  const CertificatePaths foreign(cluster_.GetScratchPath("foreign"));
  ASSERT_TRUE(IsOk(CreateCertificates(cluster_.GetScratchPath("foreign"), {})));
  for (const std::string& address : {addresses_.etcd[0], addresses_.etcd_peers[0]}) {
    const std::string url = "https://" + address;
    EXPECT_TRUE(IsAnswered(
        url, {"--cacert", own.authority, "--cert", own.certificate, "--key", own.private_key}));
    EXPECT_FALSE(IsAnswered(url, {"--cacert", own.authority, "--cert", foreign.certificate, "--key",
                                  foreign.private_key}));
    EXPECT_FALSE(IsAnswered(url, {"--cacert", own.authority}));
    EXPECT_FALSE(IsAnswered("http://" + address, {}));
  }
  EXPECT_EQ(std::filesystem::status(own.private_key).permissions(),
            std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
}

TEST_F(AccessTest, MetadataServiceNeedsTheClusterKey) {
  credentials_.secret[0] ^= std::byte{1};
  const auto client = ConnectToMeta();
  EXPECT_EQ(loop_->RunTask(client->GetView(0s, GetDeadline())).status().code(), EACCES);
}

TEST_F(AccessTest, MetadataServiceIgnoresProxyVariables) {
  cluster_.Kill(Meta(0));
  // The peer port of this cluster refuses to act as a proxy.
  const std::string proxy = "=http://" + addresses_.etcd_peers[0];
  Subprocess service(
      {STRIPEFLOW_EXECUTABLE, "meta", "--config", cluster_.directory().GetConfigPath(Meta(0))},
      {"grpc_proxy" + proxy, "https_proxy" + proxy, "http_proxy" + proxy,
       "no_proxy=", "no_grpc_proxy="});
  const auto client = ConnectToMeta();
  EXPECT_TRUE(IsOk(loop_->RunTask(client->GetView(0s, GetDeadline()))));
  service.SendSignal(SIGTERM);
  EXPECT_TRUE(IsOk(service.Wait()));
}

TEST(CertificateTest, CreationChecksHostsAndNeverReplacesCertificates) {
  const TemporaryDirectory directory;
  EXPECT_EQ(CreateCertificates(directory.path(), {"a,DNS:b"}).code(), EINVAL);
  EXPECT_TRUE(
      IsOk(CreateCertificates(directory.path(), {"node-1.example", "10.0.0.1", "fd00::1"})));
  EXPECT_EQ(CreateCertificates(directory.path(), {}).code(), EEXIST);
}

TEST(CertificateTest, ANewHostIsAddedUnderTheSameAuthority) {
  const TemporaryDirectory directory;
  const CertificatePaths paths(directory.path());
  const auto is_valid_for = [&](const char* option, const char* host) {
    return RunCommand(
               {"openssl", "verify", "-CAfile", paths.authority, option, host, paths.certificate})
        .ok();
  };
  ASSERT_TRUE(IsOk(CreateCertificates(directory.path(), {"m2"})));
  EXPECT_FALSE(is_valid_for("-verify_hostname", "m3"));
  ASSERT_TRUE(IsOk(AddHostToCertificate(directory.path(), "m3")));
  ASSERT_TRUE(IsOk(AddHostToCertificate(directory.path(), "fd00::3")));
  EXPECT_TRUE(is_valid_for("-verify_hostname", "m2"));
  EXPECT_TRUE(is_valid_for("-verify_hostname", "m3"));
  EXPECT_TRUE(is_valid_for("-verify_ip", "fd00::3"));

  ASSERT_EQ(::unlink(paths.authority_key.c_str()), 0);
  EXPECT_TRUE(IsOk(AddHostToCertificate(directory.path(), "m3")));
  EXPECT_EQ(AddHostToCertificate(directory.path(), "m4").code(), ENOENT);
}

}  // namespace
}  // namespace stripeflow::test
