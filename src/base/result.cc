#include "base/result.h"

#include <cstdio>
#include <system_error>

namespace stripeflow {

Status MakeSystemError(std::string_view operation, int code) {
  return MakeError(code, "{}: {}", operation, std::generic_category().message(code));
}

void FailCheck(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace stripeflow
