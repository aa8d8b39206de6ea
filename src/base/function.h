#pragma once

#include <concepts>
#include <memory>
#include <type_traits>
#include <utility>

namespace stripeflow {

template <typename Signature>
class Function;

// A move-only std::function, like C++23's std::move_only_function.
template <typename Return, typename... Arguments>
class Function<Return(Arguments...)> {
 public:
  Function() = default;
  Function(std::nullptr_t) {}
  template <typename Callable>
  requires(!std::same_as<Callable, Function> &&
           std::is_invocable_r_v<Return, Callable&, Arguments...>) Function(Callable callable)
      : target_(std::make_unique<Holder<Callable>>(std::move(callable))) {}

  explicit operator bool() const { return target_ != nullptr; }
  Return operator()(Arguments... arguments) const {
    return target_->Invoke(std::forward<Arguments>(arguments)...);
  }

 private:
  struct Target {
    virtual ~Target() = default;
    virtual Return Invoke(Arguments&&... arguments) = 0;
  };
  template <typename Callable>
  struct Holder final : Target {
    explicit Holder(Callable&& source) : callable(std::move(source)) {}
    Return Invoke(Arguments&&... arguments) override {
      return callable(std::forward<Arguments>(arguments)...);
    }
    Callable callable;
  };

  std::unique_ptr<Target> target_;
};

using Callback = Function<void()>;

}  // namespace stripeflow
