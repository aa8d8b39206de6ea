#pragma once

namespace stripeflow::test {

// A sanitizer multiplies a process's memory and run time.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
inline constexpr bool kIsSanitized = true;
#else
inline constexpr bool kIsSanitized = false;
#endif

}  // namespace stripeflow::test
