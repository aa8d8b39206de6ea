#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <limits>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "base/result.h"
#include "config/units.h"

namespace stripeflow {

// One setting, which a command-line flag or a TOML key assigns. The option "stripe-size" has the
// flag --stripe-size and the key stripe_size.
struct Option {
  enum class Kind : std::uint8_t { kFlag, kValue, kList };

  // Makes OptionSet::CheckRequired fail unless the option was assigned.
  Option& Require();
  Option& SetShortName(char letter);
  // Names the value in the help text, such as "HOST:PORT".
  Option& SetValueName(std::string text);
  // Takes the value from the operands instead of a flag. At most one operand option is a list.
  Option& MakeOperand();

  // Parses `values` into the target. Only a list takes more than one value.
  Status Assign(const std::vector<std::string>& values);
  std::string GetKey() const;

  std::string name;
  std::string help;
  Kind kind = Kind::kValue;
  std::string value_name;
  std::string default_text;
  char short_name = 0;
  bool is_path = false;
  bool is_operand = false;
  bool is_required = false;
  bool is_assigned = false;
  std::function<Status(const std::vector<std::string>&)> parse;
};

// Declares settings once for both flags and TOML files. Each Add call binds an option to `target`,
// which holds the default and must outlive the set.
class OptionSet {
 public:
  static constexpr std::uint64_t kNoLimit = std::numeric_limits<std::int64_t>::max();

  Option& AddFlag(std::string name, bool& target, std::string help);
  Option& AddString(std::string name, std::string& target, std::string help);
  // A flag's list is comma-separated, and the flag may be repeated.
  Option& AddStringList(std::string name, std::vector<std::string>& target, std::string help);
  // A relative path in a TOML file is relative to that file's directory.
  Option& AddPath(std::string name, std::string& target, std::string help);
  Option& AddPathList(std::string name, std::vector<std::string>& target, std::string help);
  Option& AddDuration(std::string name, Duration& target, std::string help,
                      Duration minimum = Duration::zero());
  // Binds an option to a custom parser.
  Option& AddValue(std::string name, std::string value_name, std::string default_text,
                   std::string help, std::function<Status(const std::string&)> parse);

  // `Integer` is an integer type, or an optional one for an option without a default.
  template <typename Integer>
  Option& AddInteger(std::string name, Integer& target, std::string help, std::uint64_t minimum = 0,
                     std::uint64_t maximum = kNoLimit) {
    return AddNumber(std::move(name), BindNumber(target), std::move(help), false, minimum, maximum);
  }
  template <typename Integer>
  Option& AddSize(std::string name, Integer& target, std::string help, std::uint64_t minimum = 0,
                  std::uint64_t maximum = kNoLimit) {
    return AddNumber(std::move(name), BindNumber(target), std::move(help), true, minimum, maximum);
  }

  template <typename Value>
  Option& AddChoice(std::string name, Value& target,
                    std::vector<std::pair<std::string, std::type_identity_t<Value>>> choices,
                    std::string help) {
    std::vector<std::string> names;
    std::string default_text;
    for (const auto& choice : choices) {
      names.push_back(choice.first);
      if (choice.second == target) default_text = choice.first;
    }
    return AddNames(std::move(name), std::move(names), std::move(default_text), std::move(help),
                    [&target, choices](std::size_t index) { target = choices[index].second; });
  }

  // Assigns each key of the TOML file `path` whose option is not yet assigned, so flags that were
  // parsed earlier take precedence. Errors name the file, line and key. Unknown keys are errors.
  Status LoadFile(const std::string& path);
  Status CheckRequired() const;

  // `name` must be declared.
  bool IsAssigned(std::string_view name) const;
  std::deque<Option>& entries() { return options_; }

 private:
  struct NumberBinding {
    std::optional<std::uint64_t> default_value;
    std::uint64_t type_maximum = 0;
    std::function<void(std::uint64_t)> set_value;
  };
  template <typename Integer>
  static NumberBinding BindNumber(Integer& target) {
    return {target, std::numeric_limits<Integer>::max(),
            [&target](std::uint64_t value) { target = static_cast<Integer>(value); }};
  }
  template <typename Integer>
  static NumberBinding BindNumber(std::optional<Integer>& target) {
    return {target, std::numeric_limits<Integer>::max(),
            [&target](std::uint64_t value) { target = static_cast<Integer>(value); }};
  }

  Option& AddNumber(std::string name, NumberBinding binding, std::string help, bool is_size,
                    std::uint64_t minimum, std::uint64_t maximum);
  Option& AddNames(std::string name, std::vector<std::string> names, std::string default_text,
                   std::string help, std::function<void(std::size_t)> select_index);

  std::deque<Option> options_;
};

}  // namespace stripeflow
