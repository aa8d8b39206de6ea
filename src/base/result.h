#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <string_view>
#include <utility>

#include "stripeflow/status.h"

namespace stripeflow {

template <typename... Arguments>
Status MakeError(int code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// Returns `code` with the message "<operation>: <strerror(code)>".
Status MakeSystemError(std::string_view operation, int code = errno);

[[noreturn]] void FailCheck(const char* condition, const char* file, int line);

inline const Status& GetStatus(const Status& status) { return status; }
template <typename T>
const Status& GetStatus(const Result<T>& result) {
  return result.status();
}

}  // namespace stripeflow

// Aborts on a programming error, in every build type. Never use it on external input.
#define SF_CHECK(condition) \
  ((condition) ? void() : ::stripeflow::FailCheck(#condition, __FILE__, __LINE__))

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are keywords and declarations.
#define SF_CONCATENATE_INNER(left, right) left##right
#define SF_CONCATENATE(left, right) SF_CONCATENATE_INNER(left, right)
#define SF_PROPAGATE(keyword, expression)                              \
  do {                                                                 \
    auto&& sf_outcome = (expression);                                  \
    if (!sf_outcome.ok()) keyword ::stripeflow::GetStatus(sf_outcome); \
  } while (false)
#define SF_ASSIGN(keyword, result, target, expression) \
  auto result = (expression);                          \
  if (!result.ok()) keyword result.status();           \
  target = std::move(*result)
// NOLINTEND(bugprone-macro-parentheses)

// Return the error of a Status or Result expression. The SF_CO_ forms are for coroutines.
#define SF_RETURN_IF_ERROR(...) SF_PROPAGATE(return, (__VA_ARGS__))
#define SF_CO_RETURN_IF_ERROR(...) SF_PROPAGATE(co_return, (__VA_ARGS__))
#define SF_ASSIGN_OR_RETURN(target, ...) \
  SF_ASSIGN(return, SF_CONCATENATE(sf_result_, __LINE__), target, (__VA_ARGS__))
#define SF_CO_ASSIGN_OR_RETURN(target, ...) \
  SF_ASSIGN(co_return, SF_CONCATENATE(sf_result_, __LINE__), target, (__VA_ARGS__))
