"""Trigger: `run --write-behind -- mpirun` (an example of `run --help`) of an HDF5 program with a
fill value, with two ranks on two mounts. No fault.

Effect: one rank's buffered fill values land over the data that the other rank wrote later. The exit
status is 0.

Control: no write-behind.
"""
import sys

from cluster_harness import Cluster, run_command, run_main

SOURCE = r"""
#include <hdf5.h>
enum { kCount = 1000 };
int main(int argc, char** argv) {
  int rank, fill_value = -1, values[kCount];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  hid_t access = H5Pcreate(H5P_FILE_ACCESS), creation = H5Pcreate(H5P_DATASET_CREATE);
  H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
  H5Pset_fill_value(creation, H5T_NATIVE_INT, &fill_value);
  hsize_t total_count = 2 * kCount, start = rank * kCount, count = kCount;
  hid_t file = H5Fcreate(argv[1 + rank], H5F_ACC_TRUNC, H5P_DEFAULT, access), space = H5Screate_simple(1, &total_count, NULL);
  hid_t field = H5Dcreate2(file, "field", H5T_NATIVE_INT, space, H5P_DEFAULT, creation, H5P_DEFAULT);
  for (int index = 0; index < kCount; ++index) values[index] = 0x4e4e4e4e;
  H5Sselect_hyperslab(space, H5S_SELECT_SET, &start, NULL, &count, NULL);
  if (H5Dwrite(field, H5T_NATIVE_INT, H5Screate_simple(1, &count, NULL), space, H5P_DEFAULT, values) < 0 ||
      H5Dclose(field) < 0 || H5Fclose(file) < 0) MPI_Abort(MPI_COMM_WORLD, 2);
  return MPI_Finalize();
}
"""
JOB_COUNT = 8


def main():
    with Cluster("--servers", 3) as cluster:
        directories, program = [
            cluster.mount("first"),
            cluster.mount("second"),
        ], cluster.root + "/program"
        run_command(
            "mpicc",
            "-xc",
            "-o",
            program,
            "-",
            *run_command("pkg-config", "--cflags", "--libs", "hdf5-openmpi").stdout.split(),
            input=SOURCE,
        )
        options, wrong_count = [] if "--control" in sys.argv else ["--write-behind"], 0
        for index in range(JOB_COUNT):
            paths = [f"{directory}/{index}.nc" for directory in directories]
            cluster.run(
                "run",
                *options,
                "--",
                "mpirun",
                "--allow-run-as-root",
                "--oversubscribe",
                "--bind-to",
                "none",
                "--mca",
                "btl",
                "self,vader",
                "-n",
                2,
                program,
                *paths,
                timeout=60,
            )
            wrong_count += b"N" * 8000 not in open(paths[0], "rb").read()
        return (
            wrong_count == 0,
            f"{wrong_count} of {JOB_COUNT} files have fill values instead of their data",
        )


run_main(main)
