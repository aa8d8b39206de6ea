#include <mpi.h>

#include "field.h"

namespace applications {
namespace {

int TransferValues(MPI_File file, const Transfer& transfer, std::vector<double>& values) {
  const int count = static_cast<int>(values.size());
  const auto call = [&](auto write, auto read, auto* outcome) {
    return transfer.is_write ? write(file, values.data(), count, MPI_DOUBLE, outcome)
                             : read(file, values.data(), count, MPI_DOUBLE, outcome);
  };
  MPI_Status status;
  if (transfer.mode == TransferMode::kCollective) {
    return call(MPI_File_write_all, MPI_File_read_all, &status);
  }
  if (transfer.mode == TransferMode::kIndependent) {
    return call(MPI_File_write, MPI_File_read, &status);
  }
  MPI_Request request = MPI_REQUEST_NULL;
  CheckCode(call(MPI_File_iwrite, MPI_File_iread, &request), "starting the transfer");
  return MPI_Wait(&request, &status);
}

}  // namespace

void TransferWithMpiIo(const Transfer& transfer, Field& field) {
  MPI_Datatype block = MPI_DATATYPE_NULL;
  MPI_Type_create_subarray(kDimensionCount, field.global_sizes.data(), field.counts.data(),
                           field.starts.data(), MPI_ORDER_C, MPI_DOUBLE, &block);
  MPI_Type_commit(&block);
  // ROMIO sieves only in files that it may also read.
  const int flags = transfer.is_write ? MPI_MODE_CREATE | MPI_MODE_RDWR : MPI_MODE_RDONLY;
  MPI_File file = MPI_FILE_NULL;
  CheckCode(MPI_File_open(MPI_COMM_WORLD, transfer.path.c_str(), flags, MPI_INFO_NULL, &file),
            "MPI_File_open");
  CheckCode(MPI_File_set_view(file, 0, MPI_DOUBLE, block, "native", MPI_INFO_NULL),
            "MPI_File_set_view");
  CheckCode(TransferValues(file, transfer, field.values), "the transfer");
  CheckCode(MPI_File_close(&file), "MPI_File_close");
  MPI_Type_free(&block);
}

}  // namespace applications
