// The calls that free a descriptor number. Missing one costs speed, never correctness.

#include <unistd.h>

#include <cstdio>

#include "preload/descriptor.h"
#include "preload/next_function.h"

namespace {

template <typename T>
T ForgetAfter(T result, int descriptor) {
  stripeflow::preload::ForgetDescriptor(descriptor);
  return result;
}

}  // namespace

extern "C" {

int close(int descriptor) { return ForgetAfter(SF_NEXT(close)(descriptor), descriptor); }

int fclose(FILE* stream) {
  // Unlike fileno, this does not set errno for a stream without a descriptor.
  const int descriptor = stream->_fileno;
  return ForgetAfter(SF_NEXT(fclose)(stream), descriptor);
}

int dup2(int source, int target) { return ForgetAfter(SF_NEXT(dup2)(source, target), target); }

int dup3(int source, int target, int flags) {
  return ForgetAfter(SF_NEXT(dup3)(source, target, flags), target);
}

}  // extern "C"
