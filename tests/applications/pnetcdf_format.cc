#include <pnetcdf.h>

#include "field.h"

namespace applications {
namespace {

int CreateFile(const char* path, const Field& field) {
  int file = 0;
  CheckCode(ncmpi_create(MPI_COMM_WORLD, path, NC_64BIT_DATA, MPI_INFO_NULL, &file),
            "ncmpi_create");
  Coordinates<int> dimensions{};
  for (int axis = 0; axis < kDimensionCount; ++axis) {
    CheckCode(
        ncmpi_def_dim(file, kDimensionNames[axis], field.global_sizes[axis], &dimensions[axis]),
        "ncmpi_def_dim");
  }
  int variable = 0;
  CheckCode(
      ncmpi_def_var(file, kVariableName, NC_DOUBLE, kDimensionCount, dimensions.data(), &variable),
      "ncmpi_def_var");
  CheckCode(ncmpi_enddef(file), "ncmpi_enddef");
  return file;
}

int TransferValues(int file, const Transfer& transfer, Field& field) {
  int variable = 0;
  CheckCode(ncmpi_inq_varid(file, kVariableName, &variable), "ncmpi_inq_varid");
  const auto starts = ConvertCoordinates<MPI_Offset>(field.starts);
  const auto counts = ConvertCoordinates<MPI_Offset>(field.counts);
  const auto call = [&](auto write, auto read, auto... request) {
    double* values = field.values.data();
    return transfer.is_write
               ? write(file, variable, starts.data(), counts.data(), values, request...)
               : read(file, variable, starts.data(), counts.data(), values, request...);
  };
  if (transfer.mode == TransferMode::kCollective) {
    return call(ncmpi_put_vara_double_all, ncmpi_get_vara_double_all);
  }
  if (transfer.mode == TransferMode::kIndependent) {
    CheckCode(ncmpi_begin_indep_data(file), "ncmpi_begin_indep_data");
    return call(ncmpi_put_vara_double, ncmpi_get_vara_double);
  }
  int request = NC_REQ_NULL;
  CheckCode(call(ncmpi_iput_vara_double, ncmpi_iget_vara_double, &request),
            "starting the transfer");
  int status = NC_NOERR;
  CheckCode(ncmpi_wait_all(file, 1, &request, &status), "ncmpi_wait_all");
  return status;
}

}  // namespace

void TransferWithPnetcdf(const Transfer& transfer, Field& field) {
  const char* path = transfer.path.c_str();
  int file = 0;
  if (transfer.is_write) {
    file = CreateFile(path, field);
  } else {
    CheckCode(ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, &file), "ncmpi_open");
  }
  CheckCode(TransferValues(file, transfer, field), "the transfer");
  CheckCode(ncmpi_close(file), "ncmpi_close");
}

}  // namespace applications
