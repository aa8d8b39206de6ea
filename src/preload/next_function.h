#pragma once

#include <dlfcn.h>

#include <atomic>
#include <cerrno>

namespace stripeflow::preload {

// Resolves `name` once, without a lock, so that a signal handler or a forked child cannot deadlock.
template <typename FunctionPointer>
FunctionPointer ResolveNext(std::atomic<void*>& cache, const char* name) {
  void* address = cache.load(std::memory_order_relaxed);
  if (address == nullptr) {
    address = ::dlsym(RTLD_NEXT, name);
    cache.store(address, std::memory_order_relaxed);
  }
  return reinterpret_cast<FunctionPointer>(address);
}

// Returns what a failed C library function does.
inline int FailWith(int error) {
  errno = error;
  return -1;
}

}  // namespace stripeflow::preload

// The definition of `function` that this library hides, normally the one in the C library.
#define SF_NEXT(function)                                                               \
  [] {                                                                                  \
    static std::atomic<void*> cache;                                                    \
    return ::stripeflow::preload::ResolveNext<decltype(+::function)>(cache, #function); \
  }()
