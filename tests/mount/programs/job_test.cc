// `run` exits with 0 only if no call of its job has failed, and passes signals on unchanged.

#include <sys/syscall.h>

#include "mount/programs/program_fixture.h"
#include "mount/support/asynchronous_io.h"

namespace stripeflow::test {
namespace {

using ::testing::HasSubstr;

class JobTest : public ProgramFixture {
 protected:
  Arguments GetClusterArguments() const override {
    return {"--servers", "1", "--redundancy", "none"};
  }
  Arguments GetMountArguments() const override { return {"--timeout", "4s"}; }

  // Only the library can report a call that the kernel refuses without a request to the mount.
  static int GetSizeLimitStatus() {
    return GetParam() == Interface::kPreload ? kIoFailureStatus : 0;
  }
  pid_t GetServerPid() { return cluster().FindPid(Server(0)).value(); }
};

TEST_P(JobTest, TheDeathOfAMountFailsOnlyTheJobsThatUseIt) {
  const CommandResult result = RunScript(fmt::format(R"sh(
    cd "$LOCAL"
    wait='touch $0; until test -e killed; do sleep 0.05; done; true'
    $RUN -- sh -c "exec 3> $FIRST/opened; $wait" opener & opener=$!
    $RUN -- sh -c "$wait" inheritor > "$FIRST/inherited" & inheritor=$!
    $RUN -- sh -c "exec 3> $SECOND/other; $wait" other & other=$!
    until test -e opener -a -e inheritor -a -e other; do sleep 0.05; done
    kill -KILL {}
    while stat -f "$FIRST" > /dev/null; do sleep 0.05; done
    touch killed
    for job in $opener $inheritor $other; do wait $job && echo 0 || echo $?; done)sh",
                                                     first_mount().pid()));
  first_mount().Kill();
  EXPECT_EQ(result.output, "74\n74\n0\n") << result;
  EXPECT_THAT(result.error_output, HasSubstr(first_mount().path() + " has exited"));
}

TEST_P(JobTest, AForcedUnmountFailsAJobWithAnOpenFile) {
  if (::geteuid() != 0) GTEST_SKIP() << "a forced unmount needs root";
  const CommandResult result =
      RunScript(R"($RUN -- sh -c 'exec 3> "$FIRST/file"; umount -f "$FIRST"; echo x >&3; true')");
  EXPECT_EQ(result.exit_status, kIoFailureStatus) << result;
}

TEST_P(JobTest, AForcedUnmountFailsAJobWithACallInProgress) {
  if (::geteuid() != 0) GTEST_SKIP() << "a forced unmount needs root";
  const TestMount mount(cluster(), {});
  const CommandResult result = RunScript(fmt::format(R"sh($RUN -- sh -c '
    echo text > "$0/file"
    kill -KILL {}
    cat "$0/file" &
    until grep -q request_wait /proc/$!/wchan; do sleep 0.05; done
    for index in $(seq 20); do ls "$0"; sleep 0.1; done
    umount -f "$0"
    wait' {})sh",
                                                     GetServerPid(), mount.path()));
  EXPECT_EQ(result.exit_status, kIoFailureStatus) << result;
}

TEST_P(JobTest, ASignalThatStopsTheMountFailsAJobWithoutAnOpenFile) {
  const CommandResult result = RunScript(fmt::format(R"sh($RUN -- sh -c '
    echo text > "$FIRST/file"
    stat "$FIRST/file"
    kill {}
    while grep -q " $FIRST " /proc/mounts; do sleep 0.05; done
    mv "$FIRST/file" "$FIRST/checkpoint"
    true')sh",
                                                     first_mount().pid()));
  first_mount().Kill();
  EXPECT_EQ(result.exit_status, kIoFailureStatus) << result;
  EXPECT_THAT(result.error_output, HasSubstr("stopped during the job"));
}

TEST_P(JobTest, AnInterruptedWriteFailsTheJob) {
  const TestMount mount(cluster(), {});
  const CommandResult result = RunScript(fmt::format(R"sh($RUN -- python3 -c '
import os, signal, subprocess
signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
file = os.open("{}", os.O_WRONLY | os.O_CREAT)
os.kill({}, signal.SIGKILL)
subprocess.Popen("until grep -q request_wait /proc/$PPID/wchan; do sleep 0.05; done; kill $PPID",
                 shell=True)
os.pwrite(file, bytes(1 << 20), 0)')sh",
                                                     mount.GetPath("file"), GetServerPid()));
  EXPECT_EQ(result.exit_status, kIoFailureStatus) << result;
  EXPECT_THAT(result.error_output, HasSubstr("interrupted"));
}

// Makes $CALL while the process $VICTIM is paused, and sends SIGTERM until its handler has run.
// That resumes the process and evaluates $NEXT. Python then repeats the call, unless $NEXT exits.
constexpr const char* kInterruptedCallScript = R"sh($RUN -- python3 -c '
import os, signal, subprocess, sys, time
victim, path, call, next_calls = int(sys.argv[1]), *sys.argv[2:]
def handle_signal(*_):
  signal.signal(signal.SIGTERM, signal.SIG_IGN)
  sender.kill()
  os.kill(victim, signal.SIGCONT)
  eval(next_calls)
signal.signal(signal.SIGTERM, handle_signal)
file = os.open(path, os.O_RDWR | os.O_CREAT)
data = bytes(4 << 20)
os.pwrite(file, data, 0)
os.kill(victim, signal.SIGSTOP)
while any("T (stopped)" not in open(f"/proc/{victim}/task/{name}/status").read()
          for name in os.listdir(f"/proc/{victim}/task")): pass
time.sleep(0.1)  # The lease on the names expires.
sender = subprocess.Popen("until grep -q request_wait /proc/$PPID/wchan; do sleep 0.05; done; "
                          "while kill $PPID; do sleep 0.3; done", shell=True)
eval(call)
sender.wait()' $VICTIM "$FILE" "$CALL" "$NEXT")sh";

TEST_P(JobTest, AnInterruptedCallFailsTheJobUnlessItIsRepeated) {
  const TestMount mount(cluster(), {});
  const auto run = [&](pid_t victim, std::string_view call, std::string_view next_calls) {
    const CommandResult result =
        RunScript(fmt::format("VICTIM={} FILE={} CALL='{}' NEXT='{}'; {}", victim,
                              mount.GetPath("file"), call, next_calls, kInterruptedCallScript));
    ::kill(victim, SIGCONT);
    return result.exit_status;
  };
  const pid_t server = GetServerPid();
  EXPECT_EQ(run(server, "os.pwrite(file, data, 0)", "0"), 0);
  EXPECT_EQ(run(server, "os.pwrite(file, data, 0)", "os.pwrite(file, data[1:], 0), os._exit(0)"),
            kIoFailureStatus);
  // The program's next step writes other bytes to the same range.
  EXPECT_EQ(run(server, "os.pwrite(file, data, 0)",
                "os.pwrite(file, data[1:] + bytes([1]), 0), os._exit(0)"),
            kIoFailureStatus);
  // The program may have gone on without the result, and make the call again for its next step.
  EXPECT_EQ(run(server, "os.pread(file, len(data), 0)", "0"), kIoFailureStatus);
  EXPECT_EQ(run(cluster().FindPid(Meta(0)).value(), "os.open(path, os.O_RDONLY)", "0"),
            kIoFailureStatus);
  // The program may have ignored the error, and gone on to a next block with the same bytes.
  EXPECT_EQ(run(server, "os.write(file, data)", "os.write(file, data), os._exit(0)"),
            kIoFailureStatus);
}

TEST_P(JobTest, AWriteThatGfortranRepeatsFailsNoJobWithTheLibrary) {
  const TestMount mount(cluster(), {});
  const CommandResult result = RunScript(fmt::format(R"sh(
    cd "$LOCAL"
    cat > program.f90 << 'END'
subroutine resume_server()
  call kill({0}, 18)
end subroutine
program checkpoint
  external resume_server
  integer, save :: values(1000000) = 0
  call signal(15, resume_server)
  open(10, file='{1}', access='stream')
  call system('kill -STOP {0}; while grep -L "T (stopped)" /proc/{0}/task/*/status | grep -q .; &
      &do sleep 0.05; done; (until grep -q request_wait /proc/$PPID/wchan; do sleep 0.05; done; &
      &kill $PPID) &')
  write(10) values
  close(10)
end program
END
    gfortran -ffree-line-length-none -o program program.f90
    $RUN -- ./program)sh",
                                                     GetServerPid(), mount.GetPath("file")));
  ::kill(GetServerPid(), SIGCONT);
  EXPECT_EQ(result.exit_status, GetParam() == Interface::kPreload ? 0 : kIoFailureStatus) << result;
  EXPECT_EQ(GetAttributes(GetPath("file")).st_size, 4'000'000);
}

// Prints the name of each of $CALLS whose job does not exit with 74, after the call has failed with
// EIO. All jobs open their files before the process $VICTIM is killed.
constexpr const char* kIgnoredFailureScript = R"sh(
  cd "$LOCAL"
  for call in $CALLS; do
    mkdir "$FIRST/$call" && echo text > "$FIRST/$call/file"
    ($RUN -- python3 -c '
import errno, fcntl, os, sys, time
call, directory = sys.argv[1:]
file = os.open(directory + "/file", os.O_RDWR)
listing = os.scandir(directory)
open(call, "w").close()
while not os.path.exists("killed"): time.sleep(0.05)
try: {
    "seek_end": lambda: os.lseek(file, 0, os.SEEK_END),
    "seek_data": lambda: os.lseek(file, 0, os.SEEK_DATA),
    "fstat": lambda: os.fstat(file),
    "open": lambda: os.open(directory + "/file", os.O_RDONLY),
    "truncate": lambda: os.truncate(directory + "/file", 1),
    "rename": lambda: os.rename(directory + "/file", directory + "/new"),
    "fchmod": lambda: os.fchmod(file, 0o600),
    "readdir": lambda: list(listing),
    "lock": lambda: fcntl.flock(file, fcntl.LOCK_EX),
  }[call]()
except OSError as error: os._exit(error.errno != errno.EIO)
os._exit(2)' $call "$FIRST/$call" && status=0 || status=$?
     test $status = 74 || echo $call $status) &
  done
  for call in $CALLS; do until test -e $call; do sleep 0.05; done; done
  kill -KILL $VICTIM
  sleep 0.3  # Until the last open's size lease has expired, a call needs no server.
  touch killed
  wait)sh";

TEST_P(JobTest, ACallThatFailsForALostServerFailsTheJob) {
  const CommandResult result =
      RunScript(fmt::format("CALLS='seek_end seek_data fstat open truncate' VICTIM={} {}",
                            GetServerPid(), kIgnoredFailureScript));
  EXPECT_TRUE(IsOk(result));
  EXPECT_EQ(result.output, "") << result;
}

TEST_P(JobTest, ACallThatFailsForALostMetadataServiceFailsTheJob) {
  const CommandResult result =
      RunScript(fmt::format("CALLS='rename fchmod readdir lock' VICTIM={} {}",
                            cluster().FindPid(Meta(0)).value(), kIgnoredFailureScript));
  cluster().Up();
  EXPECT_TRUE(IsOk(result));
  EXPECT_EQ(result.output, "") << result;
}

TEST_P(JobTest, AnErrorThatDescribesTheFilesDoesNotFailTheJob) {
  EXPECT_TRUE(IsOk(RunScript(R"sh(cd "$FIRST"; $RUN -- python3 -c '
import os
os.makedirs("a/b")
file = os.open("file", os.O_RDWR | os.O_CREAT)
for call in (lambda: os.stat("missing"), lambda: os.mkdir("a"), lambda: os.rmdir("a"),
             lambda: os.mkfifo("pipe"), lambda: os.lseek(file, 0, os.SEEK_DATA)):
    try: call()
    except OSError: continue
    raise SystemExit(1)')sh")));
}

TEST_P(JobTest, AFailedRequestOfAnExitedProcessDoesNotFailAnotherJob) {
  WriteWholeFile(GetPath("file"), GenerateText(kMiB, 1));
  // The kernel reads ahead in the background. The last read waits until that has failed.
  const CommandResult result = RunScript(fmt::format(R"sh(
    cd "$LOCAL"
    $RUN -- sh -c 'exec 3< "$FIRST/file"; touch opened; until test -e done; do sleep 0.05; done' &
    trap 'touch done' EXIT
    until test -e opened; do sleep 0.05; done
    exec 3< "$FIRST/file"
    kill -KILL {}
    python3 -c 'import os; os.posix_fadvise(3, 0, 4096, os.POSIX_FADV_WILLNEED)'
    if python3 -c 'import os; os.sendfile(os.pipe()[1], 3, 0, 1)'; then exit 1; fi
    touch done
    wait $!)sh",
                                                     GetServerPid()));
  EXPECT_TRUE(IsOk(result));
}

TEST_P(JobTest, AFailedReadAheadFailsTheJobOnlyIfACallNeedsItsPages) {
  WriteWholeFile(GetPath("file"), GenerateText(kMiB, 1));
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY);
  ASSERT_EQ(::fcntl(file.get(), F_SETFD, 0), 0);
  ASSERT_EQ(::unlink(GetSecondPath("file").c_str()), 0);
  char byte = 0;
  ASSERT_TRUE(WaitUntil([&] { return GetErrno(::pread(file.get(), &byte, 1, 0)) == ESTALE; }));
  const auto run_job = [&](std::string_view call) {
    return RunScript(fmt::format(R"sh($RUN -- python3 -c 'import errno, os, time; file = {}
try: {}
except OSError as error: assert error.errno == errno.ESTALE
time.sleep(0.5)')sh",
                                 file.get(), call));
  };
  EXPECT_TRUE(IsOk(run_job("os.posix_fadvise(file, 0, 65536, os.POSIX_FADV_WILLNEED)")));
  EXPECT_EQ(run_job("os.sendfile(os.pipe()[1], file, 0, 65536)").exit_status, kIoFailureStatus);
}

TEST_P(JobTest, AnOrphanWithoutAnEnvironmentBelongsToTheJob) {
  const CommandResult result = RunScript(fmt::format(R"sh(
    echo "sleep 0.2; exec 3> $FIRST/file; kill -KILL {}; echo text >&3" > "$LOCAL/script"
    $RUN -- sh -c '(env -i setsid sh "$LOCAL/script" &) | cat')sh",
                                                     GetServerPid()));
  EXPECT_EQ(result.exit_status, kIoFailureStatus) << result;
}

TEST_P(JobTest, AFailedWriteFailsAJobInARootlessContainer) {
  if (::geteuid() != 0) GTEST_SKIP() << "changing the user needs root";
  const CommandResult result = RunScript(fmt::format(R"sh(
    cd "$LOCAL" && cp {} stripeflow && chmod 777 . "$FIRST"
    (until test -e opened; do sleep 0.05; done; kill -KILL {}) |
      setpriv --reuid 60001 --regid 60001 --clear-groups unshare --user --map-current-user \
        ./stripeflow run --no-preload -- \
        sh -c 'exec 3> "$FIRST/file"; touch opened; cat; echo text >&3; true')sh",
                                                     STRIPEFLOW_EXECUTABLE, GetServerPid()));
  EXPECT_EQ(result.exit_status, kIoFailureStatus) << result;
}

TEST_P(JobTest, AMountInAnotherPidNamespaceFailsOnlyTheJobOfAFailedWrite) {
  if (::geteuid() != 0) GTEST_SKIP() << "a PID namespace needs root";
  const CommandResult result =
      RunScript(fmt::format(R"sh(
    cd "$LOCAL" && mkdir point
    {} unshare --pid --fork --kill-child {} mount --foreground --threads 2 --timeout 4s point &
    trap 'touch done; fusermount3 -u -z point; wait' EXIT
    until mountpoint -q point; do sleep 0.05; done
    $RUN -- sh -c 'exec 3> point/other; touch opened; until test -e done; do sleep 0.05; done' &
    until test -e opened; do sleep 0.05; done
    $RUN -- sh -c 'exec 3> point/file; kill -KILL {}; echo text >&3; true' || echo $?
    touch done
    wait $!)sh",
                            cluster().GetConfigVariable(), STRIPEFLOW_EXECUTABLE, GetServerPid()));
  EXPECT_TRUE(IsOk(result));
  EXPECT_EQ(result.output, "74\n") << result;
}

TEST_P(JobTest, RunRefusesToStartOutsideBothNamespacesOfAMount) {
  if (::geteuid() != 0) GTEST_SKIP() << "mounting needs root";
  const CommandResult result = RunScript(R"sh(unshare --mount sh -ec '
    mount -i -t fuse.stripeflow -o fd=3,rootmode=40000,user_id=0,group_id=0 \
      "stripeflow:pid:[1]:net:[2]" "$LOCAL" 3<> /dev/fuse
    $RUN -- true')sh");
  EXPECT_TRUE(FailsWith(result, "cannot report failed calls"));
}

TEST_P(JobTest, AnotherUserCannotFailAJob) {
  if (::geteuid() != 0) GTEST_SKIP() << "changing the user needs root";
  // It sends kHello and kFailure.
  constexpr const char* kScript = R"sh($RUN -- python3 -c '
import os, socket, struct
connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
os.setuid({})
connection.connect("\0" + open("/proc/%d/comm" % os.getppid()).read().strip())
for message_type in (0, 1):
    try: connection.send(struct.pack("Q", message_type))
    except OSError: pass')sh";
  EXPECT_EQ(RunScript(fmt::format(kScript, 0)).exit_status, kIoFailureStatus);
  EXPECT_TRUE(IsOk(RunScript(fmt::format(kScript, 60'001))));
}

TEST_P(JobTest, AWriteBeyondTheFileSizeLimitFailsTheJob) {
  // Python ignores SIGXFSZ.
  const auto run_call = [&](const char* call) {
    return RunScript(fmt::format(R"sh($RUN -- prlimit --fsize=2 python3 -c '
import os
file = os.open("{}", os.O_WRONLY | os.O_CREAT)
try: os.{}
except OSError: pass')sh",
                                 GetPath("file"), call))
        .exit_status;
  };
  EXPECT_EQ(run_call("write(file, bytes(2))"), 0);
  for (const char* call :
       {"write(file, bytes(3))", "pwrite(file, bytes(1), 2)", "ftruncate(file, 3)"}) {
    EXPECT_EQ(run_call(call), GetSizeLimitStatus()) << call;
  }
}

TEST_P(JobTest, OtherCallsBeyondTheFileSizeLimitFailTheJob) {
  // Each statement makes the file `size` bytes long.
  const auto run_statement = [&](const char* statement, int size) {
    return RunScript(fmt::format(R"sh($RUN -- prlimit --fsize=2 python3 -c '
import contextlib, ctypes as C, fcntl, os, struct
libc, size = C.CDLL(None), {}
libc.fdopen.restype = C.c_void_p
file = os.open("{}", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
stream, data = C.c_void_p(libc.fdopen(file, b"w")), C.create_string_buffer(b"x" * size)
block = C.create_string_buffer(struct.pack("iiiPN", file, 1, 0, C.addressof(data), size), 256)
blocks = (C.c_void_p * 1)(C.addressof(block))
context = C.c_long()
libaio_block = C.create_string_buffer(struct.pack("16xH2xIPN24x", 1, file, C.addressof(data), size))
def submit_with_libaio():
    assert libc.syscall({}, 1, C.byref(context)) == 0
    arguments = context, C.c_long(1), C.byref(C.pointer(libaio_block))
    has_library = hasattr(libc, "io_submit")
    assert (libc.io_submit(*arguments) if has_library else libc.syscall({}, *arguments)) == 1
with contextlib.suppress(OSError):
    {}')sh",
                                 size, GetPath("file"), SYS_io_setup, SYS_io_submit, statement))
        .exit_status;
  };
  for (const char* statement :
       {"libc.fputs(data, stream); assert libc.fclose(stream) == 2 - size",
        "libc.fputs(data, stream); libc.rewind(stream)", "libc.fputs(data, stream)",
        "libc.aio_write64(block); libc.aio_suspend(blocks, 1, None)",
        "libc.lio_listio(0, blocks, 1, None)", "os.writev(file, [bytes(1)] * size)",
        "os.posix_fallocate(file, 0, size)", "submit_with_libaio()",
        "os.pwritev(file, [bytes(size)], 0, os.RWF_DSYNC)", "libc.dprintf(file, data)",
        "libc.__dprintf_chk(file, 1, data)", R"(os.truncate("/dev/fd/%d" % file, size))",
        "libc.fputs(data, stream); libc.fflush(stream); libc.clearerr(stream)",
        "libc.fputs(data, stream); libc.fflush(stream); os._exit(0)",
        R"(libc.fputs(data, stream); libc.freopen(b"/dev/null", b"w", stream))",
        "os.write(file, bytes(size - 1)); fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND); "
        R"(struct.pack_into("iiiPN", block, 0, file, 1, 0, C.addressof(data), 1); )"
        "libc.lio_listio(0, blocks, 1, None)",
        "pipe = os.pipe(); os.write(pipe[1], data); "
        "libc.splice(pipe[0], None, file, C.byref(C.c_long(size - 1)), 1, 0)"}) {
    SCOPED_TRACE(statement);
    EXPECT_EQ(run_statement(statement, 2), 0);
    EXPECT_EQ(run_statement(statement, 3), GetSizeLimitStatus());
  }
}

TEST_P(JobTest, AnAppendThatExceedsTheFileSizeLimitBehindQueuedOnesFailsTheJob) {
  // Each statement submits three appends of two bytes at once.
  const auto run_statement = [&](const char* statement, int size_limit) {
    return RunScript(fmt::format(R"sh($RUN -- prlimit --fsize={} python3 -c '
import ctypes as C, os, struct
libc, data, context = C.CDLL(None), C.create_string_buffer(2), C.c_long()
file = os.open("{}", os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND)
def create_list(*fields):
    blocks = [C.create_string_buffer(struct.pack(*fields, C.addressof(data), 2), 256) for _ in "123"]
    return blocks, (C.c_void_p * 3)(*map(C.addressof, blocks))
blocks, addresses = create_list("iiiPN", file, 1, 0)
def queue_and_wait():
    libc.lio_listio(1, addresses, 3, None)
    libc.aio_suspend(C.byref(addresses, 16), 1, None)
def submit_with_libaio():
    blocks, addresses = create_list("16xH2xIPN", 1, file)
    assert libc.syscall({}, 3, C.byref(context)) == 0
    arguments = context, C.c_long(3), addresses
    has_library = hasattr(libc, "io_submit")
    assert (libc.io_submit(*arguments) if has_library else libc.syscall({}, *arguments)) == 3
{}')sh",
                                 size_limit, GetPath("file"), SYS_io_setup, SYS_io_submit,
                                 statement))
        .exit_status;
  };
  for (const char* statement :
       {"libc.lio_listio(0, addresses, 3, None)", "queue_and_wait(); os._exit(0)",
        "queue_and_wait(); os.close(file)",
        "queue_and_wait(); libc.aio_return(blocks[2]); C.memset(blocks[2], 0, 256)",
        "submit_with_libaio()"}) {
    SCOPED_TRACE(statement);
    EXPECT_EQ(run_statement(statement, 6), 0);
    EXPECT_EQ(run_statement(statement, 5), GetSizeLimitStatus());
    EXPECT_EQ(run_statement(statement, 4), GetSizeLimitStatus());
  }
}

TEST_P(JobTest, AProcessThatDoesNotSeeTheMountPointDoesNotFailTheJob) {
  if (::geteuid() != 0) GTEST_SKIP() << "changing the user needs root";
  EXPECT_TRUE(IsOk(RunScript(fmt::format(R"sh(
    cd "$LOCAL" && mkdir -m 700 private && mkdir private/point
    {} {} mount --threads 1 private/point
    trap 'cd /; fusermount3 -u -z "$LOCAL/private/point"' EXIT
    cd private/point && chmod 777 .
    $RUN -- python3 -c 'import os; os.setuid(60001); open("file", "w")'
    $RUN -- unshare --mount sh -ec 'mount -t tmpfs none "$FIRST"; echo text > "$FIRST/file"'
    $RUN -- unshare --mount sh -ec 'umount -l "$FIRST"; ! test -e "$FIRST/file"')sh",
                                         cluster().GetConfigVariable(), STRIPEFLOW_EXECUTABLE))));
}

INSTANTIATE_TEST_SUITE_P(Programs, JobTest, kMountAndPreload, ::testing::PrintToStringParamName());

using BufferedJobTest = WriteBehindFixture;

TEST_F(BufferedJobTest, AFailedBufferedWriteToAnInheritedDescriptorFailsTheJob) {
  const TestMount mount(cluster(), {"--write-behind", "--timeout", "4s"});
  WriteWholeFile(GetPath("file"), "");
  const std::string script =
      fmt::format(R"("$0" run --no-preload -- sh -c 'kill -KILL {}; echo text' 1<> {})",
                  cluster().FindPid(FindParityServer("file")).value(), mount.GetPath("file"));
  const CommandResult result = RunCommand({"sh", "-c", script, STRIPEFLOW_EXECUTABLE});
  EXPECT_EQ(result.exit_status, kIoFailureStatus) << result;
}

TEST_F(BufferedJobTest, TheDroppedWritesOfAKilledChildFailTheJob) {
  WriteWholeFile(GetPath("file"), "");
  const ProcessName server = FindParityServer("file");
  const std::string script =
      fmt::format("sh -c 'exec 1<> {}; kill -KILL {}; echo text; kill -KILL $$'; true",
                  GetPath("file"), cluster().FindPid(server).value());
  const CommandResult result =
      RunCommand({STRIPEFLOW_EXECUTABLE, "run", "--no-preload", "--", "sh", "-c", script});
  EXPECT_EQ(result.exit_status, kIoFailureStatus) << result;
}

// The kernel sends no flush request when io_uring drops a registered file, so such a write must not
// be buffered. The program prints the write's result, and exits with 0 even after an error.
TEST_F(BufferedJobTest, AJobEndsOnlyAfterItsWritesToARegisteredFile) {
  if (!IsAvailable(IoInterface::kIoUring)) GTEST_SKIP() << "io_uring is not available";
  constexpr const char* kProgram = R"py(
import ctypes, mmap, os, struct, sys
def call_kernel(*arguments): return ctypes.CDLL(None).syscall(*map(ctypes.c_long, arguments))
SETUP, ENTER, REGISTER, REGISTER_FILES, WRITE, FIXED_FILE = 425, 426, 427, 2, 23, 1
parameters, data = ctypes.create_string_buffer(120), ctypes.create_string_buffer(b"text")
ring = call_kernel(SETUP, 1, ctypes.addressof(parameters))
tail_offset, completion_offset = struct.unpack_from("44xI52xI", parameters)
file = ctypes.c_int(os.open(sys.argv[1], os.O_WRONLY))
assert call_kernel(REGISTER, ring, REGISTER_FILES, ctypes.addressof(file), 1) == 0
os.close(file.value)
queues, entries = mmap.mmap(ring, 4096), mmap.mmap(ring, 64, offset=0x10000000)
struct.pack_into("BBHiQQI", entries, 0, WRITE, FIXED_FILE, 0, 0, 0, ctypes.addressof(data), 4)
struct.pack_into("I", queues, tail_offset, 1)
assert call_kernel(ENTER, ring, 1, 1, 1, 0, 0) == 1
print(*struct.unpack_from("8xi", queues, completion_offset)))py";
  const TestMount mount(cluster(), {"--write-behind", "--timeout", "4s"});
  const auto run_job = [&](const std::string& path) {
    return RunCommand(
        {STRIPEFLOW_EXECUTABLE, "run", "--no-preload", "--", "python3", "-c", kProgram, path});
  };
  WriteWholeFile(GetPath("file"), "----");
  const CommandResult healthy_result = run_job(GetPath("file"));
  EXPECT_EQ(healthy_result.exit_status, 0) << healthy_result;
  EXPECT_EQ(healthy_result.output, "4\n");
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "text");
  ::kill(cluster().FindPid(FindParityServer("file")).value(), SIGKILL);
  const CommandResult result = run_job(mount.GetPath("file"));
  EXPECT_EQ(result.output, fmt::format("{}\n", -EIO));
  EXPECT_EQ(result.exit_status, kIoFailureStatus) << result;
}

// Runs a command under `run` in a new process group. It evaluates `statement` with all signals
// blocked, and prints the signals that it receives.
std::string ListReceivedSignals(const std::string& statement) {
  const std::string program = fmt::format(R"py(
import os, signal
signals = signal.valid_signals() - {{signal.SIGCHLD}}
signal.pthread_sigmask(signal.SIG_BLOCK, signals)
def print_signals():
    os.kill(os.getppid(), signal.SIGRTMAX)
    while (number := signal.sigtimedwait(signals, 30).si_signo) != signal.SIGRTMAX:
        print(number, end=" ")
print_signals()
{}
print_signals())py",
                                          statement);
  return RunCommand({"setsid", "--wait", STRIPEFLOW_EXECUTABLE, "run", "--no-preload", "--",
                     "python3", "-c", program})
      .output;
}

TEST(RunSignalTest, ASignalForTheProcessGroupArrivesOnce) {
  EXPECT_EQ(ListReceivedSignals("os.kill(0, signal.SIGUSR1); print(signal.sigwait(signals))"),
            fmt::format("{}\n", SIGUSR1));
}

// The detector is stopped, so that SIGCONT arrives between the two processes' receipt of SIGTSTP.
TEST(RunSignalTest, AStopSignalIsNotForwardedAfterItsSigcont) {
  EXPECT_EQ(ListReceivedSignals(R"py(
def read_status(pid, name):
    return open(f"/proc/{pid}/status").read().split(name + ":")[1].split()[0]
run_pid = os.getppid()
child_pids = open(f"/proc/{run_pid}/task/{run_pid}/children").read().split()
detector_pid = next(int(pid) for pid in child_pids if int(pid) != os.getpid())
os.kill(detector_pid, signal.SIGSTOP)
while read_status(detector_pid, "State") != "T": os.sched_yield()
os.kill(0, signal.SIGTSTP)
while int(read_status(run_pid, "ShdPnd"), 16) != 0: os.sched_yield()
os.kill(0, signal.SIGCONT))py"),
            fmt::format("{} ", SIGCONT));
}

TEST(RunSignalTest, EverySignalIsForwarded) {
  for (const int signal : {SIGALRM, SIGURG, SIGXCPU, SIGTSTP, SIGCONT, SIGABRT, SIGRTMIN + 3}) {
    EXPECT_EQ(ListReceivedSignals(fmt::format("os.kill(os.getppid(), {})", signal)),
              fmt::format("{} ", signal));
  }
}

TEST(RunSignalTest, TheCommandDoesNotSurviveSigkill) {
  const CommandResult result = RunCommand(
      {"sh", "-c",
       R"("$0" run --no-preload -- sh -c 'kill -KILL $PPID; for i in $(seq 100); do sleep 0.1; done; echo alive' | cat)",
       STRIPEFLOW_EXECUTABLE});
  EXPECT_EQ(result.output, "");
}

}  // namespace
}  // namespace stripeflow::test
