// Writes a distributed field through a parallel I/O library, or reads and verifies it.
#include <mpi.h>

#include <algorithm>
#include <cstdio>
#include <map>
#include <string>
#include <vector>

#include "field.h"

namespace applications {
namespace {

constexpr const char* kUsage =
    "usage: field_io write|read mpiio|hdf5|netcdf|pnetcdf collective|independent|nonblocking\n"
    "                LEVEL_COUNT SEED PATH...\n"
    "Each level has 362 x 722 doubles. Rank r opens PATH number r modulo the number of paths.\n"
    "HDF5 and netCDF have no nonblocking mode. Prints the time from the open to the close.\n";

int Run(const std::vector<std::string>& arguments) {
  const std::map<std::string, void (*)(const Transfer&, Field&)> formats = {
      {"mpiio", TransferWithMpiIo},
      {"hdf5", TransferWithHdf5},
      {"netcdf", TransferWithNetcdf},
      {"pnetcdf", TransferWithPnetcdf}};
  const std::map<std::string, TransferMode> modes = {{"collective", TransferMode::kCollective},
                                                     {"independent", TransferMode::kIndependent},
                                                     {"nonblocking", TransferMode::kNonblocking}};
  constexpr std::size_t kFirstPathIndex = 5;
  if (arguments.size() <= kFirstPathIndex || !formats.contains(arguments[1]) ||
      !modes.contains(arguments[2])) {
    std::fputs(kUsage, stderr);
    return 2;
  }
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const Transfer transfer{arguments[kFirstPathIndex + rank % (arguments.size() - kFirstPathIndex)],
                          arguments[0] == "write", modes.at(arguments[2])};
  const Field expected =
      GenerateField({std::stoi(arguments[3]), 362, 722}, std::stoi(arguments[4]));
  Field field = expected;
  if (!transfer.is_write) std::fill(field.values.begin(), field.values.end(), -1);

  MPI_Barrier(MPI_COMM_WORLD);
  const double start_time = MPI_Wtime();
  formats.at(arguments[1])(transfer, field);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) std::printf("seconds=%.6f\n", MPI_Wtime() - start_time);

  const auto mismatch =
      std::mismatch(field.values.begin(), field.values.end(), expected.values.begin());
  if (mismatch.first == field.values.end()) return 0;
  std::fprintf(stderr, "rank=%d index=%td: read %g, expected %g\n", rank,
               mismatch.first - field.values.begin(), *mismatch.first, *mismatch.second);
  return 1;
}

}  // namespace
}  // namespace applications

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int exit_code = applications::Run({argv + 1, argv + argc});
  MPI_Finalize();
  return exit_code;
}
