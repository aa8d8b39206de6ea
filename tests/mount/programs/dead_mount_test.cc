// A job fails if it calls a mount that no longer serves, also if that is its first call.

#include "mount/programs/program_fixture.h"

namespace stripeflow::test {
namespace {

// `start_job NAME SCRIPT [SETUP]` starts a job that runs SETUP at once, and ignores the failure of
// SCRIPT. `finish_jobs` lets each SCRIPT run, and prints the names and exit statuses.
constexpr const char* kJobFunctions = R"sh(
  cd "$LOCAL"
  started_jobs=
  start_job() {
    $RUN -- sh -c "${3:-true}; touch $LOCAL/$1.started
                   until test -e $LOCAL/released; do sleep 0.05; done; $2; true" > /dev/null &
    started_jobs+=" $1:$!"
    until test -e "$1.started"; do sleep 0.05; done
  }
  finish_jobs() {
    touch released
    for job in $started_jobs; do
      wait "${job#*:}" && status=0 || status=$?
      echo -n "${job%:*}=$status "
    done
  }
)sh";

class DeadMountTest : public ProgramFixture {
 protected:
  Arguments GetClusterArguments() const override {
    return {"--servers", "1", "--redundancy", "none"};
  }

  // $MOUNT_PID is the process of the first mount.
  CommandResult RunJobs(const std::string& script) {
    CommandResult result =
        RunScript(fmt::format("MOUNT_PID={} {}{}", first_mount().pid(), kJobFunctions, script));
    first_mount().Kill();
    return result;
  }
};

TEST_P(DeadMountTest, AKilledMountFailsOnlyTheJobsThatCallIt) {
  const CommandResult result = RunJobs(R"sh(
    start_job earlier 'mkdir $FIRST/directory'
    start_job observer true 'df $FIRST; ls -ld $FIRST'
    kill -KILL $MOUNT_PID
    while stat -f "$FIRST" > /dev/null; do sleep 0.05; done
    start_job later 'echo text > $FIRST/file'
    start_job other 'echo text > $SECOND/file'
    finish_jobs)sh");
  EXPECT_EQ(result.output, "earlier=74 observer=0 later=74 other=0 ") << result;
}

TEST_P(DeadMountTest, TheDeathOfAMountDuringTheFirstLookupFailsTheJob) {
  const CommandResult result = RunJobs(fmt::format(R"sh(
    start_job job 'echo text > $FIRST/file'
    kill -STOP {0}
    trap 'kill -CONT {0}' EXIT
    touch released
    timeout 30 sh -c 'until test $(grep -c "@$0" /proc/net/unix) = 2; do sleep 0.05; done' \
      "$(cat /proc/$!/comm)" || true
    kill -KILL $MOUNT_PID
    finish_jobs)sh",
                                                   cluster().FindPid(Meta(0)).value()));
  EXPECT_EQ(result.output, "job=74 ") << result;
}

TEST_P(DeadMountTest, TheDeathOfAPausedMountFailsAJobWhoseFirstCallWaits) {
  const CommandResult result = RunJobs(R"sh(
    start_job job 'echo text > $FIRST/file' 'echo $$ > pid'
    kill -STOP $MOUNT_PID
    while grep -q 'State:.[^T]' /proc/$MOUNT_PID/task/*/status; do sleep 0.05; done
    touch released
    until grep -q request_wait /proc/$(cat pid)/wchan; do sleep 0.05; done
    kill -KILL $MOUNT_PID
    finish_jobs)sh");
  EXPECT_EQ(result.output, "job=74 ") << result;
}

TEST_P(DeadMountTest, AForcedUnmountFailsAJobWithoutAnOpenFile) {
  if (::geteuid() != 0) GTEST_SKIP() << "a forced unmount needs root";
  const CommandResult result = RunJobs(R"sh(
    start_job job 'umount -f $FIRST; mv output checkpoint' 'cd $FIRST; mkdir output'
    finish_jobs)sh");
  EXPECT_EQ(result.output, "job=74 ") << result;
}

TEST_P(DeadMountTest, AnUnmountFailsTheJobsThatHaveUsedTheMountButNotStartedIt) {
  const CommandResult result =
      RunJobs(fmt::format(R"sh(
    mkdir point
    start_job user 'mv $FIRST/output $FIRST/checkpoint' 'mkdir $FIRST/output'
    start_job owner 'fusermount3 -u point' '{} {} mount point && mkdir point/directory || exit 1'
    start_job observer true 'df $FIRST; ls -ld $FIRST'
    fusermount3 -u "$FIRST"
    finish_jobs)sh",
                          cluster().GetConfigVariable(), STRIPEFLOW_EXECUTABLE));
  EXPECT_EQ(result.output, "user=74 owner=0 observer=0 ") << result;
}

TEST_P(DeadMountTest, AJobThatHasStartedAMountMayEndBeforeTheMountSeesItsUnmount) {
  const CommandResult result =
      RunScript(fmt::format(R"sh(
    cd "$LOCAL" && mkdir point
    $RUN -- sh -ec '{} {} mount --json point | sed -n "s/.*pid.: *\([0-9]*\).*/\1/p" > pid
                    mkdir point/directory
                    kill -STOP $(cat pid)
                    while grep -q "State:.[^T]" /proc/$(cat pid)/task/*/status; do sleep 0.05; done
                    fusermount3 -u point
                    touch unmounted' &
    until test -e unmounted && grep -qx stripeflow /proc/$!/comm; do kill -0 $!; sleep 0.05; done
    kill -CONT $(cat pid)
    wait $!)sh",
                            cluster().GetConfigVariable(), STRIPEFLOW_EXECUTABLE));
  EXPECT_TRUE(IsOk(result));
}

INSTANTIATE_TEST_SUITE_P(Programs, DeadMountTest, kMountAndPreload,
                         ::testing::PrintToStringParamName());

// No process of the mount remains, so only the library sees the calls.
class UnservedCallTest : public DeadMountTest {
 protected:
  void ExpectReportsAfter(const std::string& fault) {
    const CommandResult result = RunJobs(R"sh(
      mkdir "$FIRST/directory" local
      ln -s "$FIRST/directory" absolute
      ln -s ../absolute local/relative
      start_job open 'echo text > $FIRST/directory/file'
      start_job stream 'sed p $FIRST/file'
      start_job stat 'test -e $FIRST/file'
      start_job mkdir 'mkdir local/relative/new'
      start_job list 'ls $FIRST'
      start_job suffix 'python3 -c "import ctypes as C, sys; C.CDLL(None).mkstemps(C.create_string_buffer(sys.argv[1].encode()), 3)" $FIRST/XXXXXX.h5'
      start_job other 'echo text > $SECOND/file; cat $SECOND/missing missing ${FIRST%/}2'
      )sh" + fault + "\nfinish_jobs");
    EXPECT_EQ(result.output, "open=74 stream=74 stat=74 mkdir=74 list=74 suffix=74 other=0 ")
        << result;
  }
};

TEST_P(UnservedCallTest, AFirstCallAfterAnUnmountFailsTheJob) {
  ExpectReportsAfter(R"(fusermount3 -u "$FIRST")");
}

TEST_P(UnservedCallTest, AFirstCallAfterAnAbortFailsTheJob) {
  if (::geteuid() != 0) GTEST_SKIP() << "a forced unmount needs root";
  ExpectReportsAfter(R"(! umount -f "$FIRST" < "$FIRST")");
}

INSTANTIATE_TEST_SUITE_P(Programs, UnservedCallTest, ::testing::Values(Interface::kPreload),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace stripeflow::test
