// Writes random bytes to a C stream, 8 KiB at a time.
#include <err.h>
#include <stdio.h>
#include <stdlib.h>

enum { kRecordSize = 8192, kValueCount = kRecordSize / sizeof(int) };

int main(int argc, char** argv) {
  if (argc != 4) errx(2, "usage: stream_checkpoint PATH SIZE_MIB SEED");
  const char* path = argv[1];
  const long record_count = atol(argv[2]) * 1048576 / kRecordSize;
  srand48(atol(argv[3]));

  FILE* stream = fopen(path, "wx");
  if (stream == NULL) err(1, "fopen: path=%s", path);
  for (long record_index = 0; record_index < record_count; ++record_index) {
    int record[kValueCount];
    for (int index = 0; index < kValueCount; ++index) record[index] = (int)mrand48();
    if (fwrite(record, sizeof(record), 1, stream) != 1) err(1, "fwrite: path=%s", path);
  }
  if (fclose(stream) != 0) err(1, "fclose: path=%s", path);
  return 0;
}
