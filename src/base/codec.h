#pragma once

#include <array>
#include <bit>
#include <cstring>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

// Lists the members of a struct that Encode and Decode process, in format order. VisitFields passes
// them all to one call of `visitor`. A std::tuple for each struct would slow the compilation of
// every file that includes a message.
#define SF_FIELDS(...)                                              \
  auto VisitFields(auto&& visitor) { return visitor(__VA_ARGS__); } \
  auto VisitFields(auto&& visitor) const { return visitor(__VA_ARGS__); }

// The binary encoding of the wire, disk and etcd formats. Integers and enums are little-endian at
// their declared width. Strings and vectors have a 32-bit count; optionals and variants have an
// 8-bit index; arrays and structs have no prefix. Decode does not check the range of an enum.
// A struct with EncodeTo and DecodeFrom defines its own encoding.
namespace stripeflow {
static_assert(std::endian::native == std::endian::little);

template <typename T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T>;

class Encoder {
 public:
  explicit Encoder(ByteVector& output) : output_(output) {}

  template <Scalar T>
  void Write(T value) {
    Append(&value, sizeof(value));
  }
  void Write(const std::string& text) {
    Write(static_cast<std::uint32_t>(text.size()));
    Append(text.data(), text.size());
  }
  template <typename T>
  void Write(const std::vector<T>& values) {
    Write(static_cast<std::uint32_t>(values.size()));
    for (const T& value : values) Write(value);
  }
  template <typename T, std::size_t kCount>
  void Write(const std::array<T, kCount>& values) {
    for (const T& value : values) Write(value);
  }
  template <typename T>
  void Write(const std::optional<T>& value) {
    Write(value.has_value());
    if (value) Write(*value);
  }
  template <typename... Types>
  void Write(const std::variant<Types...>& value) {
    Write(static_cast<std::uint8_t>(value.index()));
    std::visit([this](const auto& alternative) { this->Write(alternative); }, value);
  }
  template <typename T>
  requires std::is_class_v<T>
  void Write(const T& value) {
    if constexpr (requires { value.EncodeTo(*this); }) {
      value.EncodeTo(*this);
    } else {
      value.VisitFields([&](const auto&... fields) { (this->Write(fields), ...); });
    }
  }

 private:
  void Append(const void* data, std::size_t size) {
    if (size == 0) return;
    const std::size_t offset = output_.size();
    output_.resize(offset + size);
    std::memcpy(output_.data() + offset, data, size);
  }

  ByteVector& output_;
};

// Each Read returns false on malformed input. Memory grows only with the bytes actually decoded.
class Decoder {
 public:
  explicit Decoder(ByteView input) : input_(input) {}

  std::size_t remaining_size() const { return input_.size(); }

  template <Scalar T>
  bool Read(T& value) {
    if (input_.size() < sizeof(value)) return false;
    if (std::is_same_v<T, bool> && input_[0] > std::byte{1}) return false;
    std::memcpy(&value, input_.data(), sizeof(value));
    input_ = input_.subspan(sizeof(value));
    return true;
  }
  bool Read(std::string& text) {
    std::uint32_t size = 0;
    if (!Read(size) || size > input_.size()) return false;
    text = AsString(input_.first(size));
    input_ = input_.subspan(size);
    return true;
  }
  template <typename T>
  bool Read(std::vector<T>& values) {
    std::uint32_t count = 0;
    if (!Read(count) || count > input_.size()) return false;
    values.clear();
    while (values.size() < count) {
      if (!Read(values.emplace_back())) return false;
    }
    return true;
  }
  template <typename T, std::size_t kCount>
  bool Read(std::array<T, kCount>& values) {
    for (T& value : values) {
      if (!Read(value)) return false;
    }
    return true;
  }
  template <typename T>
  bool Read(std::optional<T>& value) {
    bool has_value = false;
    value.reset();
    return Read(has_value) && (!has_value || Read(value.emplace()));
  }
  template <typename... Types>
  bool Read(std::variant<Types...>& value) {
    std::uint8_t index = 0;
    std::uint8_t candidate = 0;
    return Read(index) && ((candidate++ == index && Read(value.template emplace<Types>())) || ...);
  }
  template <typename T>
  requires std::is_class_v<T>
  bool Read(T& value) {
    if constexpr (requires { value.DecodeFrom(*this); }) {
      return value.DecodeFrom(*this);
    } else {
      return value.VisitFields([&](auto&... fields) { return (this->Read(fields) && ...); });
    }
  }

 private:
  ByteView input_;
};

// Compares the members that SF_FIELDS lists.
template <typename T>
bool HaveEqualFields(const T& left, const T& right) {
  const auto tie = [](const auto&... fields) { return std::tie(fields...); };
  return left.VisitFields(tie) == right.VisitFields(tie);
}

template <typename T>
ByteVector Encode(const T& value) {
  ByteVector output;
  output.reserve(128);
  Encoder(output).Write(value);
  return output;
}

// Returns EPROTO unless `input` is exactly one encoded T.
template <typename T>
Result<T> Decode(ByteView input) {
  T value{};
  Decoder decoder(input);
  if (!decoder.Read(value) || decoder.remaining_size() != 0) {
    return MakeError(EPROTO, "malformed encoding of size={} at offset={}", input.size(),
                     input.size() - decoder.remaining_size());
  }
  return value;
}

}  // namespace stripeflow
