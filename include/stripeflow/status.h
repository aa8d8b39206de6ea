#pragma once

#include <cstdlib>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

namespace stripeflow {

// Success, or an errno value with a message that names the cause.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(int code, std::string message) : code_(code), message_(std::move(message)) {}

  bool ok() const { return code_ == 0; }
  int code() const { return code_; }
  const std::string& message() const { return message_; }

  // Returns the same error with the message "<context>: <message>". Success is unchanged.
  Status WithContext(std::string_view context) const {
    return ok() ? Status() : Status(code_, std::string(context) + ": " + message_);
  }

 private:
  int code_ = 0;
  std::string message_;
};

// A value or the error that prevented it. Accessing the value of an error aborts.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(const T& value) : value_(value) {}
  Result(T&& value) : value_(std::move(value)) {}
  template <typename U>
  requires(!std::is_same_v<std::decay_t<U>, T> && !std::is_same_v<std::decay_t<U>, Status> &&
           !std::is_same_v<std::decay_t<U>, Result> && std::is_convertible_v<U, T>)
      // NOLINTNEXTLINE(bugprone-forwarding-reference-overload): the constraint excludes Result.
      Result(U&& value)
      : value_(std::in_place, std::forward<U>(value)) {}
  Result(Status error) : status_(std::move(error)) {
    if (status_.ok()) std::abort();
  }

  bool ok() const { return value_.has_value(); }
  const Status& status() const { return status_; }

  T& operator*() & { return *operator->(); }
  const T& operator*() const& { return *operator->(); }
  T&& operator*() && { return std::move(*operator->()); }
  T* operator->() { return const_cast<T*>(std::as_const(*this).operator->()); }
  const T* operator->() const {
    if (!ok()) std::abort();
    return &*value_;
  }

 private:
  Status status_;
  std::optional<T> value_;
};

}  // namespace stripeflow
