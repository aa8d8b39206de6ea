#include "mount/programs/program_fixture.h"

namespace stripeflow::test {
namespace {

class MpiTest : public ProgramFixture {
 protected:
  // Writes on four ranks that are split over both mounts, and verifies on three.
  void CheckFormat(const std::string& format, const Arguments& modes) {
    int seed = 0;
    for (const char* component : {"ompio", "romio321"}) {
      for (const std::string& mode : modes) {
        EXPECT_TRUE(IsOk(RunScript(fmt::format(
            R"sh(export OMPI_MCA_io={0}
                 mpirun -n 4 $RUN -- field_io write {1} {2} 2 {3} "$FIRST/field" "$SECOND/field"
                 $RUN -- mpirun -n 3 field_io read {1} {2} 2 {3} "$SECOND/field")sh",
            component, format, mode, ++seed))))
            << component << ' ' << mode;
      }
    }
  }
};

TEST_P(MpiTest, MpiIo) { CheckFormat("mpiio", {"collective", "independent", "nonblocking"}); }

TEST_P(MpiTest, Hdf5) { CheckFormat("hdf5", {"collective", "independent"}); }

TEST_P(MpiTest, Netcdf4) {
  CheckFormat("netcdf", {"collective", "independent"});
  EXPECT_THAT(RunScript(R"($RUN -- ncdump -h "$FIRST/field")").output,
              ::testing::HasSubstr("double temperature(level, latitude, longitude)"));
}

TEST_P(MpiTest, Pnetcdf) {
  CheckFormat("pnetcdf", {"collective", "independent", "nonblocking"});
  EXPECT_THAT(RunScript(R"($RUN -- ncdump -h "$FIRST/field")").output,
              ::testing::HasSubstr("double temperature(level, latitude, longitude)"));
}

// Data sieving reads, modifies and writes overlapping ranges under fcntl locks.
TEST_P(MpiTest, RomioDataSievingOverTwoMountsIsRightInEveryRun) {
  EXPECT_TRUE(IsOk(RunScript(R"sh(
    echo "romio_ds_write enable" > "$LOCAL/hints"
    export OMPI_MCA_io=romio321 ROMIO_HINTS="$LOCAL/hints"
    for seed in $(seq 20); do
      $RUN -- mpirun -n 4 field_io write mpiio independent 2 $seed "$FIRST/field" "$SECOND/field"
      field_io read mpiio independent 2 $seed "$SECOND/field"
    done
  )sh")));
}

// ROMIO takes the text before a colon for a file system type, crashes in a nonblocking collective
// write, and lets the data sieving of one rank erase the contiguous writes of another.
TEST_P(MpiTest, RunKeepsTheMpiIoComponentAndTheProgramSearchOfMpirun) {
  EXPECT_TRUE(IsOk(RunScript(R"sh(
    cd "$LOCAL"
    cat > program.c << END
      #include <mpi.h>
      int main(int count, char** arguments) {
        int rank;
        MPI_File file;
        MPI_Request request;
        MPI_Init(&count, &arguments);
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
        MPI_File_open(MPI_COMM_WORLD, arguments[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL,
                      &file);
        MPI_File_iwrite_at_all(file, rank, "ab" + rank, 1, MPI_BYTE, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        MPI_File_close(&file);
        return MPI_Finalize();
      }
END
    mpicc -o local_program program.c
    $RUN -- mpirun -n 2 local_program "$FIRST/restart_12:00:00")sh")));
  EXPECT_EQ(ReadWholeFile(GetSecondPath("restart_12:00:00")), "ab");
}

TEST_P(MpiTest, AKilledModelResumesOnAnotherRankCountWithIdenticalResults) {
  EXPECT_TRUE(IsOk(RunScript(R"sh(
    $RUN -- mpirun -n 4 bash -c 'echo $$ >> "$LOCAL/pids"
                                 exec climate_model "$FIRST/state" 1000000 20' &
    until test -e "$SECOND/state"; do sleep 0.05; done
    kill -KILL $(cat "$LOCAL/pids")
    if wait $!; then exit 1; fi
    step_count=$(( $(od -A n -t d8 -N 8 "$SECOND/state") + 50 ))
    $RUN -- mpirun -n 3 climate_model "$SECOND/state" $step_count 20
    mpirun -n 2 climate_model "$LOCAL/state" $step_count $step_count
    cmp "$LOCAL/state" "$FIRST/state"
  )sh")));
}

INSTANTIATE_TEST_SUITE_P(Programs, MpiTest, kMountAndPreload, ::testing::PrintToStringParamName());

}  // namespace
}  // namespace stripeflow::test
