// The calls that free a descriptor number.

#include <unistd.h>

#include <cstdio>

#include "preload/asynchronous_size_limit.h"
#include "preload/descriptor.h"
#include "preload/next_function.h"
#include "preload/size_limit.h"
#include "preload/system_calls.h"

namespace {

template <typename Function, typename... Arguments>
int ReleaseDescriptor(int descriptor, Function function, Arguments... arguments) {
  stripeflow::preload::CheckQueuedAppends();
  const int result = function(arguments...);
  stripeflow::preload::ForgetDescriptor(descriptor);
  return result;
}

}  // namespace

extern "C" {

int close(int descriptor) { return ReleaseDescriptor(descriptor, SF_NEXT(close), descriptor); }

int fclose(FILE* stream) {
  const int flush_error = stripeflow::preload::CheckStream(stream) == 0 ? 0 : errno;
  // Unlike fileno, this does not set errno for a stream without a descriptor.
  const int result = ReleaseDescriptor(stream->_fileno, SF_NEXT(fclose), stream);
  return flush_error == 0 ? result : stripeflow::preload::FailWith(flush_error);
}

int dup2(int source, int target) {
  return ReleaseDescriptor(target, SF_NEXT(dup2), source, target);
}

int dup3(int source, int target, int flags) {
  return ReleaseDescriptor(target, SF_NEXT(dup3), source, target, flags);
}

}  // extern "C"
