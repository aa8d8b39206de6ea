// `run --summary`, and the options that change its call sizes.

#include <nlohmann/json.hpp>

#include "mount/programs/program_fixture.h"

namespace stripeflow::test {
namespace {

class SummaryTest : public ProgramFixture {
 protected:
  Arguments GetClusterArguments() const override {
    return {"--servers", "1", "--redundancy", "none"};
  }

  // `script` must print nothing else to stderr.
  nlohmann::json GetSummary(const std::string& script) {
    const CommandResult result = RunScript(script);
    EXPECT_TRUE(IsOk(result));
    return nlohmann::json::parse(result.error_output);
  }
};

TEST_P(SummaryTest, ItCountsTheCallsOfAllProcessesAndThreadsOfOnlyItsJob) {
  const nlohmann::json summary = GetSummary(R"sh(
    cd "$LOCAL"
    (until test -e started; do sleep 0.05; done; echo other > "$FIRST/other"; touch done) &
    $RUN --summary --json -- sh -ec '
      dd if=/dev/zero of="$FIRST/small" bs=1000 count=10 status=none
      touch started; until test -e done; do sleep 0.05; done
      python3 -c "$0"
      dd if="$SECOND/small" of=/dev/null bs=5000 status=none' '
import os, threading, time
file = os.open(os.environ["SECOND"] + "/large", os.O_WRONLY | os.O_CREAT)
def write(): os.pwrite(file, bytes(1 << 19), 0); time.sleep(1)
threading.Thread(target=write).start()'
    wait)sh");
  EXPECT_EQ(summary["write"]["bytes"], 10'000 + 512 * kKiB);
  EXPECT_EQ(summary["write"]["call_sizes"],
            R"([{"max_bytes": 1024, "calls": 10}, {"max_bytes": 524288, "calls": 1}])"_json);
  EXPECT_EQ(summary["read"]["bytes"], 10'000);
  EXPECT_EQ(summary["read"]["calls"], 2);
  for (const char* kind : {"write", "read", "other"}) {
    EXPECT_GT(summary[kind]["wait_seconds"], 0) << kind;
    EXPECT_LE(summary[kind]["wait_seconds"], summary["seconds"]) << kind;
  }
}

TEST_P(SummaryTest, ItIsPrintedOnlyOnRequestAndNotAmongTheCommandsOutput) {
  EXPECT_EQ(RunScript(R"($RUN -- sh -c 'echo text > "$FIRST/file"')").error_output, "");
  const CommandResult result = RunScript(R"($RUN --summary -- cat "$FIRST/file")");
  EXPECT_EQ(result.output, "text\n");
  EXPECT_THAT(result.error_output, ::testing::ContainsRegex("read +5 B"));
}

TEST_P(SummaryTest, ABufferSizeMergesTheWritesOfGfortran) {
  const nlohmann::json summary = GetSummary(R"sh(
    cd "$FIRST"
    echo "real :: a(1000) = 1; open(1, file='file', form='unformatted')
          do i = 1, 100; write(1) a; end do; end" > "$LOCAL/program.f90"
    gfortran -o "$LOCAL/program" "$LOCAL/program.f90"
    $RUN --json --buffer-size 1MiB -- "$LOCAL/program")sh");
  EXPECT_EQ(GetAttributes(GetSecondPath("file")).st_size, 100 * 4008);
  EXPECT_EQ(summary["write"]["calls"], 1);
}

INSTANTIATE_TEST_SUITE_P(Programs, SummaryTest, kMountAndPreload,
                         ::testing::PrintToStringParamName());

using StreamBufferTest = SummaryTest;

TEST_P(StreamBufferTest, OnlyStreamsThatWriteAFileOfAMountGetTheBufferAndFreeIt) {
  const nlohmann::json summary = GetSummary(R"sh(
    cd "$FIRST"
    cat > "$LOCAL/program.c" << END
      #include <assert.h>
      #include <fcntl.h>
      #include <malloc.h>
      #include <stdio_ext.h>
      static size_t GetBufferSize(FILE* stream) {
        const size_t size = __fbufsize(stream);
        assert(fclose(stream) == 0);
        return size;
      }
      int main(void) {
        FILE* stream = fopen("file", "wb");
        for (int index = 0; index < 30000; ++index) fputs("0123456789", stream);
        assert(GetBufferSize(stream) == 1 << 20);
        assert(GetBufferSize(fdopen(open("file", O_WRONLY), "w")) == 1 << 20);
        assert(GetBufferSize(fopen("file", "a")) + GetBufferSize(fopen("other", "w+")) +
               GetBufferSize(fopen("$LOCAL/file", "w")) < 1 << 20);
        stream = fopen("other", "w");
        assert(setvbuf(stream, NULL, _IOFBF, BUFSIZ) == 0 && GetBufferSize(stream) == BUFSIZ);
        stream = fopen("other", "w");
        assert(setvbuf(stream, NULL, _IOFBF, 16 << 20) == 0 && GetBufferSize(stream) == 1 << 20);
        const struct mallinfo2 heap = mallinfo2();
        assert(heap.uordblks + heap.hblkhd < 1 << 20);
      }
END
    cc -o "$LOCAL/program" "$LOCAL/program.c"
    $RUN --json --buffer-size 1MiB -- "$LOCAL/program")sh");
  EXPECT_EQ(GetAttributes(GetSecondPath("file")).st_size, 300'000);
  EXPECT_EQ(summary["write"]["calls"], 1);
}

INSTANTIATE_TEST_SUITE_P(Programs, StreamBufferTest, ::testing::Values(Interface::kPreload),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace stripeflow::test
