#include <netcdf.h>

#include <netcdf_par.h>

#include "field.h"

namespace applications {

void TransferWithNetcdf(const Transfer& transfer, Field& field) {
  const char* path = transfer.path.c_str();
  int file = 0;
  if (transfer.is_write) {
    CheckCode(nc_create_par(path, NC_NETCDF4, MPI_COMM_WORLD, MPI_INFO_NULL, &file),
              "nc_create_par");
    Coordinates<int> dimensions{};
    for (int axis = 0; axis < kDimensionCount; ++axis) {
      CheckCode(
          nc_def_dim(file, kDimensionNames[axis], field.global_sizes[axis], &dimensions[axis]),
          "nc_def_dim");
    }
    CheckCode(
        nc_def_var(file, kVariableName, NC_DOUBLE, kDimensionCount, dimensions.data(), nullptr),
        "nc_def_var");
    CheckCode(nc_enddef(file), "nc_enddef");
  } else {
    CheckCode(nc_open_par(path, NC_NOWRITE, MPI_COMM_WORLD, MPI_INFO_NULL, &file), "nc_open_par");
  }
  int variable = 0;
  CheckCode(nc_inq_varid(file, kVariableName, &variable), "nc_inq_varid");
  const int access = transfer.mode == TransferMode::kCollective ? NC_COLLECTIVE : NC_INDEPENDENT;
  CheckCode(nc_var_par_access(file, variable, access), "nc_var_par_access");
  const auto starts = ConvertCoordinates<std::size_t>(field.starts);
  const auto counts = ConvertCoordinates<std::size_t>(field.counts);
  const auto call = [&](auto function) {
    return function(file, variable, starts.data(), counts.data(), field.values.data());
  };
  CheckCode(transfer.is_write ? call(nc_put_vara_double) : call(nc_get_vara_double),
            "the transfer");
  CheckCode(nc_close(file), "nc_close");
}

}  // namespace applications
