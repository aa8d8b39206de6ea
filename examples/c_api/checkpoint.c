/* Writes a field to a file in the cluster, reads it back and compares it.
 *
 *   cc checkpoint.c $(pkg-config --cflags --libs stripeflow) -o checkpoint
 *   STRIPEFLOW_CONFIG=client.toml ./checkpoint /field.bin
 */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <stripeflow/stripeflow.h>

enum { kValueCount = 1 << 20 };

static int64_t check_result(int64_t result) {
  if (result >= 0) return result;
  fprintf(stderr, "checkpoint: %s\n", sf_get_error_message());
  exit(EXIT_FAILURE);
}

int main(int argc, char** argv) {
  static double field[kValueCount];
  static double restored[kValueCount];
  if (argc != 2) {
    fprintf(stderr, "usage: checkpoint PATH\n");
    return 2;
  }
  for (int index = 0; index < kValueCount; ++index) field[index] = index / 3.0;

  sf_client* client = NULL;
  sf_file* file = NULL;
  check_result(sf_connect(NULL, &client));
  check_result(sf_open(client, argv[1], O_RDWR | O_CREAT | O_TRUNC, 0644, NULL, &file));
  /* The bytes are durable when this returns; there is no fsync. */
  check_result(sf_pwrite(file, field, sizeof(field), 0));
  const int64_t byte_count = check_result(sf_pread(file, restored, sizeof(restored), 0));
  sf_close(file);
  sf_disconnect(client);

  int match_count = 0;
  for (int index = 0; index < kValueCount; ++index) match_count += restored[index] == field[index];
  printf("read %lld bytes; %d of %d values match\n", (long long)byte_count, match_count,
         kValueCount);
  return match_count == kValueCount ? EXIT_SUCCESS : EXIT_FAILURE;
}
