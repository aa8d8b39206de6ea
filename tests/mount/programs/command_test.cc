// The `run` and `mount` commands.

#include <iterator>
#include <sstream>

#include "config/client_config.h"
#include "mount/programs/program_fixture.h"

namespace stripeflow::test {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;

class FailedIoTest : public ProgramFixture {
 protected:
  Arguments GetClusterArguments() const override {
    return {"--servers", "3", "--redundancy", "none"};
  }
  Arguments GetMountArguments() const override { return {"--timeout", "4s"}; }

  // Runs a shell that opens a file, kills a server, ignores the failure of a write to all servers,
  // and then runs `last_command`.
  CommandResult RunFailingJob(const std::string& launcher, const std::string& last_command) {
    return RunScript(fmt::format(R"sh({} sh -c 'exec 3> "$FIRST/output"
                                                kill -KILL {}
                                                dd if=/dev/zero bs=256k count=1 >&3
                                                {}')sh",
                                 launcher, cluster().FindPid(Server(1)).value(), last_command));
  }
};

TEST_P(FailedIoTest, RunFailsAJobThatIgnoresAFailedWrite) {
  const CommandResult result = RunFailingJob("$RUN --", "true");
  EXPECT_EQ(result.exit_status, kIoFailureStatus) << result;
  EXPECT_THAT(result.error_output, ContainsRegex("stripeflow: I/O failed: .*output.*server 1"));
}

TEST_P(FailedIoTest, RunFailsAroundMpirun) {
  const CommandResult result = RunFailingJob("$RUN -- mpirun -n 1", "true");
  EXPECT_EQ(result.exit_status, kIoFailureStatus) << result;
}

TEST_P(FailedIoTest, RunFailsInAnotherNetworkNamespaceThanTheMount) {
  if (::geteuid() != 0) GTEST_SKIP() << "a network namespace needs root";
  // `run` would refuse to start beside the mounts that other tests have in other PID namespaces.
  const CommandResult result = RunFailingJob(R"sh(unshare --net --mount sh -c '
    grep "^stripeflow:pid:" /proc/mounts | cut -d " " -f 2 | xargs -r umount -c -l
    exec $RUN -- "$@"' sh)sh",
                                             "true");
  EXPECT_EQ(result.exit_status, kIoFailureStatus) << result;
}

// The second host is a local shell that inherits no environment, like one from ssh.
TEST_P(FailedIoTest, RunFailsIfARankOnAnotherHostIgnoresAFailedWrite) {
  const CommandResult result = RunFailingJob(R"sh(
    printf '%s\n' '#!/bin/sh' shift 'exec env -i PATH="$PATH" sh -c "$*"' > "$LOCAL/remote_shell"
    chmod +x "$LOCAL/remote_shell"
    $RUN -- mpirun --mca plm_rsh_agent "$LOCAL/remote_shell" --mca oob_tcp_if_include lo \
      --host 127.0.0.2 -x FIRST -n 1)sh",
                                             "true");
  EXPECT_EQ(result.exit_status, kIoFailureStatus) << result;
  EXPECT_THAT(result.error_output, ContainsRegex("stripeflow: I/O failed: .*output"));
}

TEST_P(FailedIoTest, AbortOnErrorEndsTheJob) {
  const CommandResult result = RunFailingJob("$RUN --abort-on-error --", "exec sleep 1000");
  EXPECT_EQ(result.exit_status, 128 + SIGTERM) << result;
}

INSTANTIATE_TEST_SUITE_P(Programs, FailedIoTest,
                         ::testing::Values(Interface::kMount, Interface::kPreload,
                                           Interface::kWriteBehind),
                         ::testing::PrintToStringParamName());

TEST(RunCommandTest, PassesOnArgumentsExitStatusAndSignals) {
  const auto run = [](Arguments arguments) {
    arguments.insert(arguments.begin(), {"run", "--no-preload", "--"});
    return RunStripeflow(arguments);
  };
  EXPECT_EQ(run({"printf", "%s|", "a,b", "", "--help", "[c]"}).output, "a,b||--help|[c]|");
  EXPECT_EQ(run({"sh", "-c", "exit 7"}).exit_status, 7);
  EXPECT_EQ(run({"sh", "-c", "kill -TERM $PPID; exec sleep 1000"}).exit_status, 128 + SIGTERM);
  const CommandResult missing = run({"no-such-program"});
  EXPECT_EQ(missing.exit_status, 127);
  EXPECT_THAT(missing.error_output, HasSubstr("no-such-program: No such file"));
}

TEST(RunCommandTest, KeepsTheDescriptorLimitAndStartsAScriptWithoutAnInterpreterLine) {
  const TemporaryDirectory directory;
  const CommandResult result = RunCommand(
      {"sh", "-c", R"(echo 'ulimit -n' > "$1"; chmod +x "$1"; ulimit -S -n 500; "$0" run -- "$1")",
       STRIPEFLOW_EXECUTABLE, directory.GetPath("script")});
  EXPECT_EQ(result.output, "500\n") << result;
}

using MountCommandTest = MountFixture;

TEST_F(MountCommandTest, ReturnsOnceMountedAndHonorsReadOnly) {
  WriteWholeFile(GetPath("file"), "text");
  const TemporaryDirectory directory;
  const CommandResult result = cluster().Run({"mount", "--read-only", "--json", directory.path()});
  ASSERT_TRUE(IsOk(result));
  EXPECT_THAT(result.output, HasSubstr(fmt::format(R"("mount_point":"{}")", directory.path())));
  EXPECT_EQ(TryOpen(directory.GetPath("file"), O_RDONLY), 0);
  EXPECT_EQ(TryOpen(directory.GetPath("file"), O_WRONLY), EROFS);
  EXPECT_TRUE(IsOk(RunCommand({"fusermount3", "-u", "-z", directory.path()})));
}

// A private mount namespace gives the user the access to /dev/fuse that distributions grant.
TEST_F(MountCommandTest, AnUnprivilegedUserMountsWritesSeeksAndUnmounts) {
  if (::geteuid() != 0) GTEST_SKIP() << "changing the user needs root";
  ASSERT_EQ(::chmod(GetPath("").c_str(), 0777), 0);
  const ClientConfig config = GetValue(LoadClientConfig(cluster().GetConfigPath()));
  const CommandResult result =
      RunCommand({"unshare", "--mount", "bash", "-euc", R"sh(
    mount -t tmpfs home /mnt && cd /mnt && mkdir bin lib point
    mknod --mode 666 device c 10 229 && mount --bind device /dev/fuse
    cp "$0" bin && cp "$(dirname "$0")/../lib/libstripeflow_preload.so" lib && cp "$1" key
    printf 'meta = ["%s"]\nkey_file = "/mnt/key"\n' "$2" > client.toml
    chown -R 65534 .
    STRIPEFLOW_CONFIG=/mnt/client.toml setpriv --reuid 65534 --regid 65534 --clear-groups sh -euc '
      bin/stripeflow mount point
      trap "fusermount3 -u -z point" EXIT
      echo first > point/file
      # The mount keeps its hidden directory open, in a user namespace.
      ! unshare --user --mount true 2> /dev/null ||
        readlink /proc/[0-9]*/task/*/fd/0 2> /dev/null | grep -q "^/\.\{256\}$" || exit 1
      echo second | bin/stripeflow run -- dd of=point/file bs=6 seek=1 status=none
      tail -c 7 point/file')sh",
                  STRIPEFLOW_EXECUTABLE, config.key_file, config.meta_addresses.at(0)});
  EXPECT_TRUE(IsOk(result));
  EXPECT_EQ(result.output, "second\n");
  EXPECT_EQ(ReadWholeFile(GetPath("file")), "first\nsecond\n");
  EXPECT_EQ(GetAttributes(GetPath("file")).st_uid, 65534);
}

TEST_F(MountCommandTest, TheCapacityIsLimitedByAFileSystemThatTheServersShare) {
  if (::geteuid() != 0) GTEST_SKIP() << "mounting tmpfs needs root";
  const TemporaryDirectory directory;
  const CommandResult result = RunCommand({"unshare", "--mount", "bash", "-euc", R"sh(
    cd "$1" && mkdir disk point && mount -t tmpfs -o size=256M disk disk && mkdir disk/{0,1,2}
    trap 'fusermount3 -u -z point; "$0" cluster down --dir cluster >&2' EXIT
    "$0" cluster up --dir cluster --disks "$1/disk/0,$1/disk/1,$1/disk/2" --capacity 1GiB >&2
    export STRIPEFLOW_CONFIG=$1/cluster/client.toml
    # A server samples the free space periodically, so at first it misses the other servers' logs.
    for _ in {1..300}; do
      "$0" df --json | jq -e 'all(.servers[]; .capacity_bytes < 120 * 1024 * 1024)' >&2 && break
      sleep 0.1
    done
    "$0" mount point >&2
    "$0" df --json | jq '.capacity_bytes, .available_bytes, .servers[0].capacity_bytes'
    df --block-size 1 --output=size,avail point | tail -n 1)sh",
                                           STRIPEFLOW_EXECUTABLE, directory.path()});
  ASSERT_TRUE(IsOk(result));
  std::istringstream output(result.output);
  const std::vector<std::uint64_t> sizes(std::istream_iterator<std::uint64_t>(output), {});
  ASSERT_EQ(sizes.size(), 5);
  // The file system has room for 30 segments. Each server has allocated 5, and reserves 4 of them.
  constexpr double kClientBytesPerSegment = 7.43 * kMiB;
  const std::vector<int> expected_segment_counts = {18, 18, 16, 18, 18};
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    EXPECT_NEAR(sizes[index] / kClientBytesPerSegment, expected_segment_counts[index], 0.5);
  }
}

TEST_F(MountCommandTest, NamesTheCauseOfAFailure) {
  const TemporaryDirectory directory;
  EXPECT_TRUE(FailsWith(cluster().Run({"mount", directory.GetPath("missing")}), "No such file"));
  EXPECT_TRUE(FailsWith(cluster().Run({"mount", cluster().GetConfigPath()}), "Not a directory"));
  EXPECT_TRUE(
      FailsWith(cluster().Run({"mount", "--stripe-size", "1", directory.path()}), "--stripe-size"));
  first_mount().Kill();
  EXPECT_TRUE(FailsWith(cluster().Run({"mount", first_mount().path()}), "is a dead mount"));
  cluster().Down();
  EXPECT_TRUE(FailsWith(cluster().Run({"mount", "--timeout", "1s", directory.path()}), "meta"));
  EXPECT_FALSE(IsMounted(directory.path()));
}

}  // namespace
}  // namespace stripeflow::test
