// A small climate-style model: heat diffuses and drifts on a latitude-longitude grid whose rows are
// split among the ranks. It checkpoints with plain MPI-IO, and resumes from its checkpoint on any
// number of ranks with bit-identical results.
#include <limits.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kRowCount = 720, kColumnCount = 1440 };

typedef struct {
  int rank;
  int rank_count;
  int first_row;
  int row_count;
  int64_t step;
  // Rows 1 to row_count belong to this rank; rows 0 and row_count + 1 are copies of its neighbors'.
  double (*temperature)[kColumnCount];
  double (*next_temperature)[kColumnCount];
} Model;

static void abort_job(const char* operation) {
  perror(operation);
  MPI_Abort(MPI_COMM_WORLD, 1);
  abort();
}

static Model create_model(void) {
  Model model = {0};
  MPI_Comm_rank(MPI_COMM_WORLD, &model.rank);
  MPI_Comm_size(MPI_COMM_WORLD, &model.rank_count);
  model.first_row = kRowCount * model.rank / model.rank_count;
  model.row_count = kRowCount * (model.rank + 1) / model.rank_count - model.first_row;
  model.temperature = calloc(model.row_count + 2, sizeof(*model.temperature));
  model.next_temperature = calloc(model.row_count + 2, sizeof(*model.temperature));
  if (model.temperature == NULL || model.next_temperature == NULL) abort_job("calloc");
  for (int row = 1; row <= model.row_count; ++row) {
    for (int column = 0; column < kColumnCount; ++column) {
      model.temperature[row][column] = 250 + (model.first_row + row) * (column + 7) % 61;
    }
  }
  return model;
}

static void exchange_boundary_rows(Model* model) {
  const int north = (model->rank + model->rank_count - 1) % model->rank_count;
  const int south = (model->rank + 1) % model->rank_count;
  double(*rows)[kColumnCount] = model->temperature;
  MPI_Sendrecv(rows[1], kColumnCount, MPI_DOUBLE, north, 0, rows[model->row_count + 1],
               kColumnCount, MPI_DOUBLE, south, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Sendrecv(rows[model->row_count], kColumnCount, MPI_DOUBLE, south, 1, rows[0], kColumnCount,
               MPI_DOUBLE, north, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void advance_model(Model* model) {
  exchange_boundary_rows(model);
  double(*rows)[kColumnCount] = model->temperature;
  for (int row = 1; row <= model->row_count; ++row) {
    for (int column = 0; column < kColumnCount; ++column) {
      const double west = rows[row][(column + kColumnCount - 1) % kColumnCount];
      const double east = rows[row][(column + 1) % kColumnCount];
      const double meridional = rows[row - 1][column] + rows[row + 1][column];
      model->next_temperature[row][column] =
          0.6 * rows[row][column] + 0.15 * west + 0.05 * east + 0.1 * meridional;
    }
  }
  model->temperature = model->next_temperature;
  model->next_temperature = rows;
  ++model->step;
}

// A checkpoint is the step number followed by the rows.
static MPI_Offset get_row_offset(int row) {
  return (MPI_Offset)(sizeof(int64_t) + sizeof(double) * kColumnCount * row);
}

// The rename replaces the previous checkpoint only after every rank has finished writing.
static void write_checkpoint(const Model* model, const char* path) {
  char partial_path[PATH_MAX];
  snprintf(partial_path, sizeof(partial_path), "%s.partial", path);
  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, partial_path, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL,
                &file);
  if (model->rank == 0) MPI_File_write_at(file, 0, &model->step, 1, MPI_INT64_T, MPI_STATUS_IGNORE);
  MPI_File_write_at_all(file, get_row_offset(model->first_row), model->temperature[1],
                        model->row_count * kColumnCount, MPI_DOUBLE, MPI_STATUS_IGNORE);
  MPI_File_sync(file);
  MPI_File_close(&file);
  MPI_Barrier(MPI_COMM_WORLD);
  if (model->rank == 0) {
    if (rename(partial_path, path) != 0) abort_job("rename");
    printf("wrote checkpoint at step %lld\n", (long long)model->step);
    fflush(stdout);
  }
  MPI_Barrier(MPI_COMM_WORLD);
}

static void read_checkpoint(Model* model, const char* path) {
  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
  MPI_File_read_at_all(file, 0, &model->step, 1, MPI_INT64_T, MPI_STATUS_IGNORE);
  MPI_File_read_at_all(file, get_row_offset(model->first_row), model->temperature[1],
                       model->row_count * kColumnCount, MPI_DOUBLE, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  if (model->rank == 0) printf("resumed at step %lld\n", (long long)model->step);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  Model model = create_model();
  const long step_count = argc == 4 ? strtol(argv[2], NULL, 10) : 0;
  const long interval = argc == 4 ? strtol(argv[3], NULL, 10) : 0;
  if (step_count <= 0 || interval <= 0 || model.rank_count > kRowCount) {
    fprintf(stderr, "usage: %s CHECKPOINT_PATH STEP_COUNT INTERVAL (at most %d ranks)\n", argv[0],
            kRowCount);
    MPI_Abort(MPI_COMM_WORLD, 2);
  }
  if (access(argv[1], F_OK) == 0) read_checkpoint(&model, argv[1]);
  while (model.step < step_count) {
    advance_model(&model);
    if (model.step % interval == 0 || model.step == step_count) write_checkpoint(&model, argv[1]);
  }
  free(model.temperature);
  free(model.next_temperature);
  MPI_Finalize();
  return 0;
}
