#include <arpa/inet.h>
#include <sched.h>
#include <sys/mount.h>

#include <fstream>

#include "base/file_descriptor.h"
#include "base/scope_exit.h"
#include "config/toml_file.h"
#include "net/socket_address.h"
#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

TEST(HostNameTest, AnEtcdMemberInTheHostsFileNeedsNoNameServer) {
  if (::geteuid() != 0) GTEST_SKIP() << "a mount namespace needs root";
  const TestCluster cluster({"--servers", "1"});
  const ConfigFile config = GetValue(ConfigFile::Load(cluster.directory().GetConfigPath(Meta(0))));
  const HostAndPort etcd = GetValue(SplitAddress(config.GetList("etcd").at(0)));

  // It has the cluster's own loopback address, and never answers.
  const FileDescriptor name_server(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(53)};
  ASSERT_EQ(::inet_pton(AF_INET, etcd.host.c_str(), &address.sin_addr), 1);
  ASSERT_EQ(::bind(name_server.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)), 0);
  const auto has_query = [&] {
    return ::recv(name_server.get(), nullptr, 0, MSG_DONTWAIT | MSG_PEEK) == 0;
  };

  ASSERT_EQ(::unshare(CLONE_NEWNS), 0);
  ASSERT_EQ(::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
  const std::map<std::string, std::string> files = {{"hosts", etcd.host + " etcd.test"},
                                                    {"nsswitch.conf", "hosts: files dns"},
                                                    {"resolv.conf", "nameserver " + etcd.host}};
  const ScopeExit unmount([&] {
    for (const auto& [name, line] : files) ::umount2(("/etc/" + name).c_str(), MNT_DETACH);
  });
  for (const auto& [name, line] : files) {
    const std::string path = cluster.GetScratchPath(name);
    std::ofstream(path) << line << "\n";
    if (::access(("/etc/" + name).c_str(), F_OK) != 0) GTEST_SKIP() << "no /etc/" << name;
    ASSERT_EQ(::mount(path.c_str(), ("/etc/" + name).c_str(), nullptr, MS_BIND, nullptr), 0);
  }

  cluster.Stop(Meta(0));
  cluster.Start(Meta(0), {"--etcd", "etcd.test:" + etcd.port});
  EXPECT_TRUE(WaitUntil([&] {
    return has_query() || cluster.Run({"stat", "--timeout", "1s", "sf:/"}).ok();
  }));
  EXPECT_FALSE(has_query());
}

}  // namespace
}  // namespace stripeflow::test
