#include "field.h"

#include <mpi.h>

#include <cstdio>

namespace applications {

Field GenerateField(const Coordinates<int>& global_sizes, int seed) {
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  Coordinates<int> block_counts = {1, 0, 0};
  MPI_Dims_create(rank_count, kDimensionCount, block_counts.data());
  const Coordinates<int> block = {0, rank / block_counts[2], rank % block_counts[2]};

  Field field;
  field.global_sizes = global_sizes;
  for (int axis = 0; axis < kDimensionCount; ++axis) {
    field.starts[axis] = global_sizes[axis] * block[axis] / block_counts[axis];
    field.counts[axis] =
        global_sizes[axis] * (block[axis] + 1) / block_counts[axis] - field.starts[axis];
  }
  for (int level = 0; level < field.counts[0]; ++level) {
    for (int row = field.starts[1]; row < field.starts[1] + field.counts[1]; ++row) {
      const double row_start = (double{1} * level * global_sizes[1] + row) * global_sizes[2];
      for (int column = field.starts[2]; column < field.starts[2] + field.counts[2]; ++column) {
        field.values.push_back((row_start + column + 1) / 3 + seed);
      }
    }
  }
  return field;
}

void CheckCode(int code, const char* operation) {
  if (code == 0) return;
  std::fprintf(stderr, "%s failed with code=%d\n", operation, code);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

}  // namespace applications
