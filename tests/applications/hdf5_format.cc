#include <hdf5.h>

#include "field.h"

namespace applications {
namespace {

// HDF5 reports errors as negative values.
hid_t CheckHdf5(hid_t result, const char* operation) {
  CheckCode(result < 0 ? -1 : 0, operation);
  return result;
}

hid_t OpenFile(const Transfer& transfer) {
  const hid_t access = H5Pcreate(H5P_FILE_ACCESS);
  H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
  const char* path = transfer.path.c_str();
  const hid_t file = transfer.is_write ? H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, access)
                                       : H5Fopen(path, H5F_ACC_RDONLY, access);
  H5Pclose(access);
  return CheckHdf5(file, "opening the file");
}

}  // namespace

void TransferWithHdf5(const Transfer& transfer, Field& field) {
  const auto sizes = ConvertCoordinates<hsize_t>(field.global_sizes);
  const auto starts = ConvertCoordinates<hsize_t>(field.starts);
  const auto counts = ConvertCoordinates<hsize_t>(field.counts);
  const hid_t file_space = H5Screate_simple(kDimensionCount, sizes.data(), nullptr);
  const hid_t memory_space = H5Screate_simple(kDimensionCount, counts.data(), nullptr);
  const hid_t options = H5Pcreate(H5P_DATASET_XFER);
  H5Pset_dxpl_mpio(options, transfer.mode == TransferMode::kCollective ? H5FD_MPIO_COLLECTIVE
                                                                       : H5FD_MPIO_INDEPENDENT);
  const hid_t file = OpenFile(transfer);
  const hid_t dataset =
      CheckHdf5(transfer.is_write ? H5Dcreate2(file, kVariableName, H5T_NATIVE_DOUBLE, file_space,
                                               H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT)
                                  : H5Dopen2(file, kVariableName, H5P_DEFAULT),
                "opening the dataset");
  H5Sselect_hyperslab(file_space, H5S_SELECT_SET, starts.data(), nullptr, counts.data(), nullptr);
  const auto call = [&](auto function) {
    return function(dataset, H5T_NATIVE_DOUBLE, memory_space, file_space, options,
                    field.values.data());
  };
  CheckHdf5(transfer.is_write ? call(H5Dwrite) : call(H5Dread), "the transfer");
  CheckHdf5(H5Dclose(dataset), "H5Dclose");
  CheckHdf5(H5Fclose(file), "H5Fclose");
  H5Pclose(options);
  H5Sclose(memory_space);
  H5Sclose(file_space);
}

}  // namespace applications
