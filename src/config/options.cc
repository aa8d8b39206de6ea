#include "config/options.h"

#include <filesystem>

#include "config/toml_file.h"

namespace stripeflow {
namespace {

Status CheckPaths(const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    if (path.empty()) return MakeError(EINVAL, "the path is empty");
  }
  return {};
}

Status AssignEntry(Option& option, TomlEntry entry, const std::filesystem::path& directory) {
  if (option.is_path) {
    SF_RETURN_IF_ERROR(CheckPaths(entry.values));
    for (std::string& value : entry.values) value = (directory / value).string();
  }
  if (entry.is_array && option.kind != Option::Kind::kList) {
    return MakeError(EINVAL, "expected one value, not an array");
  }
  return option.Assign(entry.values);
}

}  // namespace

Option& Option::Require() {
  is_required = true;
  default_text.clear();
  return *this;
}

Option& Option::SetShortName(char letter) {
  short_name = letter;
  return *this;
}

Option& Option::SetValueName(std::string text) {
  value_name = std::move(text);
  return *this;
}

Option& Option::MakeOperand() {
  is_operand = true;
  return *this;
}

Status Option::Assign(const std::vector<std::string>& values) {
  if (is_required && values.empty()) return MakeError(EINVAL, "expected at least one value");
  if (is_path) SF_RETURN_IF_ERROR(CheckPaths(values));
  SF_RETURN_IF_ERROR(parse(values));
  is_assigned = true;
  return {};
}

std::string Option::GetKey() const {
  std::string key = name;
  std::ranges::replace(key, '-', '_');
  return key;
}

Option& OptionSet::AddValue(std::string name, std::string value_name, std::string default_text,
                            std::string help, std::function<Status(const std::string&)> parse) {
  return options_.emplace_back(
      Option{.name = std::move(name),
             .help = std::move(help),
             .value_name = std::move(value_name),
             .default_text = std::move(default_text),
             .parse = [parse = std::move(parse)](const std::vector<std::string>& values) {
               return parse(values.back());
             }});
}

Option& OptionSet::AddFlag(std::string name, bool& target, std::string help) {
  Option& option =
      AddChoice(std::move(name), target, {{"true", true}, {"false", false}}, std::move(help));
  option.kind = Option::Kind::kFlag;
  return option;
}

Option& OptionSet::AddString(std::string name, std::string& target, std::string help) {
  return AddValue(std::move(name), "TEXT", target, std::move(help),
                  [&target](const std::string& text) {
                    target = text;
                    return Status();
                  });
}

Option& OptionSet::AddStringList(std::string name, std::vector<std::string>& target,
                                 std::string help) {
  return options_.emplace_back(Option{.name = std::move(name),
                                      .help = std::move(help),
                                      .kind = Option::Kind::kList,
                                      .value_name = "TEXT,...",
                                      .default_text = fmt::format("{}", fmt::join(target, ",")),
                                      .parse = [&target](const std::vector<std::string>& values) {
                                        target = values;
                                        return Status();
                                      }});
}

Option& OptionSet::AddPath(std::string name, std::string& target, std::string help) {
  Option& option = AddString(std::move(name), target, std::move(help)).SetValueName("PATH");
  option.is_path = true;
  return option;
}

Option& OptionSet::AddPathList(std::string name, std::vector<std::string>& target,
                               std::string help) {
  Option& option = AddStringList(std::move(name), target, std::move(help)).SetValueName("PATH,...");
  option.is_path = true;
  return option;
}

Option& OptionSet::AddDuration(std::string name, Duration& target, std::string help,
                               Duration minimum) {
  return AddValue(std::move(name), "DURATION", FormatExactDuration(target), std::move(help),
                  [&target, minimum](const std::string& text) -> Status {
                    SF_ASSIGN_OR_RETURN(const Duration value, ParseDuration(text));
                    if (value < minimum) {
                      return MakeError(ERANGE, "{} is below the minimum of {}", text,
                                       FormatExactDuration(minimum));
                    }
                    target = value;
                    return {};
                  });
}

Option& OptionSet::AddNumber(std::string name, NumberBinding binding, std::string help,
                             bool is_size, std::uint64_t minimum, std::uint64_t maximum) {
  const auto format = [is_size](std::uint64_t value) {
    return is_size ? FormatExactSize(value) : std::to_string(value);
  };
  maximum = std::min(maximum, binding.type_maximum);
  const bool has_default = binding.default_value && *binding.default_value >= minimum;
  return AddValue(
      std::move(name), is_size ? "SIZE" : "N", has_default ? format(*binding.default_value) : "",
      std::move(help),
      [=, set_value = std::move(binding.set_value)](const std::string& text) -> Status {
        SF_ASSIGN_OR_RETURN(const std::uint64_t value,
                            is_size ? ParseSize(text) : ParseUnsigned(text));
        if (value < minimum) {
          return MakeError(ERANGE, "{} is below the minimum of {}", text, format(minimum));
        }
        if (value > maximum) {
          return MakeError(ERANGE, "{} is above the maximum of {}", text, format(maximum));
        }
        set_value(value);
        return {};
      });
}

Option& OptionSet::AddNames(std::string name, std::vector<std::string> names,
                            std::string default_text, std::string help,
                            std::function<void(std::size_t)> select_index) {
  std::string value_name = fmt::format("{}", fmt::join(names, "|"));
  return AddValue(
      std::move(name), std::move(value_name), std::move(default_text), std::move(help),
      [names = std::move(names), select_index = std::move(select_index)](const std::string& text) {
        const auto match = std::ranges::find(names, text);
        if (match == names.end()) {
          return MakeError(EINVAL, "\"{}\" is not one of {}", text, fmt::join(names, ", "));
        }
        select_index(match - names.begin());
        return Status();
      });
}

Status OptionSet::LoadFile(const std::string& path) {
  SF_ASSIGN_OR_RETURN(std::vector<TomlEntry> entries, ReadTomlFile(path));
  std::error_code ignored;
  const std::filesystem::path directory = std::filesystem::absolute(path, ignored).parent_path();
  for (TomlEntry& entry : entries) {
    const std::string location = fmt::format("{}:{}: {}", path, entry.line, entry.key);
    const auto option = std::ranges::find(options_, entry.key, &Option::GetKey);
    if (option == options_.end()) {
      std::vector<std::string> keys;
      for (const Option& known : options_) keys.push_back(known.GetKey());
      return MakeError(EINVAL, "{}: unknown key; the keys are {}", location, fmt::join(keys, ", "));
    }
    if (option->is_assigned) continue;
    SF_RETURN_IF_ERROR(AssignEntry(*option, std::move(entry), directory).WithContext(location));
  }
  return {};
}

Status OptionSet::CheckRequired() const {
  for (const Option& option : options_) {
    if (option.is_required && !option.is_assigned) {
      return option.is_operand ? MakeError(EINVAL, "missing operand {}", option.name)
                               : MakeError(EINVAL, "--{} is required", option.name);
    }
  }
  return {};
}

bool OptionSet::IsAssigned(std::string_view name) const {
  const auto option = std::ranges::find(options_, name, &Option::name);
  SF_CHECK(option != options_.end());
  return option->is_assigned;
}

}  // namespace stripeflow
