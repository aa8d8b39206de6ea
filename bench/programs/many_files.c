// Writes or verifies a checkpoint of many small files, in a directory for each process. Each file
// is created, written, synced, closed and renamed. Prints one line of JSON.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum Call { kOpen, kTransfer, kSync, kClose, kRename, kCallCount };
static const char* const kCallNames[kCallCount] = {"open", "transfer", "fsync", "close", "rename"};

static const char* directory;
static long first_rank, process_count, file_count, file_size;
// In shared memory, by call, process and file.
static double* latencies;

static double GetTime(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static void RecordLatency(enum Call call, long rank, long file_index, double* start_time) {
  const double time = GetTime();
  latencies[(call * process_count + rank - first_rank) * file_count + file_index] =
      time - *start_time;
  *start_time = time;
}

static void GenerateContents(uint64_t* words, long rank, long file_index) {
  uint64_t state = (uint64_t)rank << 32 | file_index;
  for (const char* byte = strrchr(directory, '/'); *byte != 0; ++byte) state = state * 31 + *byte;
  for (long index = 0; index <= file_size / 8; ++index) {
    state = state * 6364136223846793005u + 1442695040888963407u;
    words[index] = state ^ state >> 32;
  }
}

static void WriteFile(const char* path, const void* contents, long rank, long file_index) {
  char temporary_path[PATH_MAX + 4];
  snprintf(temporary_path, sizeof(temporary_path), "%s.tmp", path);
  double time = GetTime();
  const int descriptor = open(temporary_path, O_WRONLY | O_CREAT | O_TRUNC, 0644);
  if (descriptor < 0) err(1, "open: path=%s", temporary_path);
  RecordLatency(kOpen, rank, file_index, &time);
  if (write(descriptor, contents, file_size) != file_size) err(1, "write: path=%s", path);
  RecordLatency(kTransfer, rank, file_index, &time);
  if (fsync(descriptor) != 0) err(1, "fsync: path=%s", path);
  RecordLatency(kSync, rank, file_index, &time);
  if (close(descriptor) != 0) err(1, "close: path=%s", path);
  RecordLatency(kClose, rank, file_index, &time);
  if (rename(temporary_path, path) != 0) err(1, "rename: path=%s", path);
  RecordLatency(kRename, rank, file_index, &time);
}

static void VerifyFile(const char* path, const void* expected, long rank, long file_index) {
  void* actual = malloc(file_size + 1);
  double time = GetTime();
  const int descriptor = open(path, O_RDONLY);
  if (descriptor < 0) err(1, "open: path=%s", path);
  RecordLatency(kOpen, rank, file_index, &time);
  const ssize_t count = read(descriptor, actual, file_size + 1);
  if (count != file_size) errx(1, "read: path=%s count=%zd", path, count);
  RecordLatency(kTransfer, rank, file_index, &time);
  if (close(descriptor) != 0) err(1, "close: path=%s", path);
  RecordLatency(kClose, rank, file_index, &time);
  if (memcmp(actual, expected, file_size) != 0) errx(1, "contents differ: path=%s", path);
  free(actual);
}

static void RunRank(int is_write, long rank) {
  char path[PATH_MAX];
  snprintf(path, sizeof(path), "%s/rank-%ld", directory, rank);
  if (is_write && mkdir(path, 0755) != 0) err(1, "mkdir: path=%s", path);
  uint64_t* contents = malloc(file_size + 8);
  for (long file_index = 0; file_index < file_count; ++file_index) {
    snprintf(path, sizeof(path), "%s/rank-%ld/file-%ld", directory, rank, file_index);
    GenerateContents(contents, rank, file_index);
    (is_write ? WriteFile : VerifyFile)(path, contents, rank, file_index);
  }
  free(contents);
}

static int CompareLatencies(const void* left, const void* right) {
  return (*(const double*)left > *(const double*)right) -
         (*(const double*)left < *(const double*)right);
}

static void PrintResult(double start_time, double end_time) {
  const long count = process_count * file_count;
  printf("{\"start_time\": %.2f, \"seconds\": %.2f, \"files_per_s\": %.0f", start_time,
         end_time - start_time, count / (end_time - start_time));
  for (int call = 0; call < kCallCount; ++call) {
    double* values = latencies + call * count;
    qsort(values, count, sizeof(double), CompareLatencies);
    printf(", \"%s_ms\": {\"p50\": %.1f, \"p99\": %.1f}", kCallNames[call], values[count / 2] * 1e3,
           values[count * 99 / 100] * 1e3);
  }
  puts("}");
}

int main(int argc, char** argv) {
  if (argc != 7 || (strcmp(argv[1], "write") != 0 && strcmp(argv[1], "read") != 0) ||
      argv[2][0] != '/' || atol(argv[4]) < 1 || atol(argv[5]) < 1 || atol(argv[6]) < 0) {
    errx(2,
         "usage: many_files write|read ABSOLUTE_DIRECTORY FIRST_RANK PROCESS_COUNT "
         "FILES_PER_PROCESS FILE_SIZE");
  }
  directory = argv[2];
  first_rank = atol(argv[3]);
  process_count = atol(argv[4]);
  file_count = atol(argv[5]);
  file_size = atol(argv[6]);
  latencies = mmap(NULL, sizeof(double) * kCallCount * process_count * file_count,
                   PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (latencies == MAP_FAILED) err(1, "mmap");

  const double start_time = GetTime();
  for (long rank = first_rank; rank < first_rank + process_count; ++rank) {
    const pid_t pid = fork();
    if (pid < 0) err(1, "fork: rank=%ld", rank);
    if (pid > 0) continue;
    RunRank(strcmp(argv[1], "write") == 0, rank);
    return 0;
  }
  int failure_count = 0;
  for (int status; wait(&status) > 0;) failure_count += status != 0;
  if (failure_count > 0) errx(1, "processes failed: failure_count=%d", failure_count);
  PrintResult(start_time, GetTime());
  return 0;
}
