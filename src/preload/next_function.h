#pragma once

#include <dlfcn.h>

#include <algorithm>
#include <atomic>
#include <cstddef>

namespace stripeflow::preload {

template <std::size_t kSize>
struct FunctionName {
  constexpr FunctionName(const char (&name)[kSize]) { std::copy_n(name, kSize, text); }
  char text[kSize]{};
};

// dlsym is not async-signal-safe, so each address is resolved when the library is loaded, or
// earlier if the constructor of another library needs it.
template <FunctionName kName>
class NextFunction {
 public:
  static void* GetAddress() {
    static_cast<void>(&kLoadTimeAddress);  // Instantiates its initializer.
    if (address == nullptr) address = ::dlsym(RTLD_NEXT, kName.text);
    return address;
  }

 private:
  static inline std::atomic<void*> address = nullptr;
  static inline void* const kLoadTimeAddress = GetAddress();
};

}  // namespace stripeflow::preload

// The definition of `function` that this library hides, normally the one in the C library.
#define SF_NEXT(function)                  \
  reinterpret_cast<decltype(+::function)>( \
      ::stripeflow::preload::NextFunction<#function>::GetAddress())
