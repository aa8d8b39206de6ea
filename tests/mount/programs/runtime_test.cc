// Programs whose runtimes are sensitive to a preloaded library.

#include "mount/programs/program_fixture.h"

namespace stripeflow::test {
namespace {

using RuntimeTest = ProgramFixture;

TEST_P(RuntimeTest, TheLibraryLoadsNothingButLibc) {
  const CommandResult result = RunScript(R"sh(
    list_libraries() { "$@" cat /proc/self/maps | grep -o '[^/]*\.so[.0-9]*$' | sort -u; }
    comm -13 <(list_libraries env) <(list_libraries $RUN --))sh");
  EXPECT_EQ(result.output, GetParam() == Interface::kMount ? "" : "libstripeflow_preload.so\n");
}

// The main thread ends with pthread_exit, so the process exits only when it has no other thread.
TEST_P(RuntimeTest, SanitizedProgramsWriteAndExit) {
  EXPECT_TRUE(IsOk(RunScript(R"sh(
    cat > "$LOCAL/program.c" << END
      #include <fcntl.h>
      #include <pthread.h>
      #include <string.h>
      #include <unistd.h>
      static char written[5 << 20], returned[5 << 20];
      int main(int count, char** arguments) {
        const int file = open(arguments[1], O_RDWR | O_CREAT | O_TRUNC, 0644);
        memset(written, 'x', sizeof written);
        if (write(file, written, sizeof written) != sizeof written) return 1;
        if (pread(file, returned, sizeof returned, 0) != sizeof returned) return 2;
        if (memcmp(written, returned, sizeof written) != 0) return 3;
        if (count > 2) pthread_exit(NULL);
        return 0;
      }
END
    cc -o "$LOCAL/program" "$LOCAL/program.c"
    $RUN -- "$LOCAL/program" "$FIRST/file" pthread_exit
    for sanitizer in address undefined thread; do
      cc -fsanitize=$sanitizer -o "$LOCAL/program" "$LOCAL/program.c"
      # ThreadSanitizer of GCC 12 fails with the address randomization of newer kernels.
      $RUN -- setarch --addr-no-randomize "$LOCAL/program" "$FIRST/file"
    done)sh")));
}

// Settings of MPI-IO and of gfortran change what a correct program reads and writes.
TEST_P(RuntimeTest, RunSetsNoVariableThatChangesIo) {
  const CommandResult result = RunScript(
      "env -i $RUN -- /usr/bin/env | grep -vE '^(LD_PRELOAD|ASAN_OPTIONS)=' | cut -d= -f1");
  EXPECT_EQ(result.output,
            "STRIPEFLOW_JOB\nOMPI_MCA_orte_fork_agent\nPRTE_MCA_odls_base_exec_agent\n");
}

TEST_P(RuntimeTest, OpenMpi4And5StartTheirRanksUnderRun) {
  const CommandResult result =
      RunScript("$RUN -- printenv OMPI_MCA_orte_fork_agent PRTE_MCA_odls_base_exec_agent");
  EXPECT_THAT(result.output, ::testing::MatchesRegex("([^\n]*/stripeflow run [^\n]*--\n){2}"));
}

INSTANTIATE_TEST_SUITE_P(Programs, RuntimeTest, kMountAndPreload,
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace stripeflow::test
