#pragma once

#include <algorithm>
#include <array>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"

namespace stripeflow::fuzz {

// Builds values from a fuzzer's input. Integers are mostly small, known or extreme, and lists
// short, so that most messages name something that exists. Past the end, the input reads as zeros.
class InputReader {
 public:
  // `known_integers` are ids and versions that exist, which mutation would not find.
  InputReader(const std::uint8_t* data, std::size_t size,
              std::vector<std::uint64_t> known_integers = {})
      : input_(std::as_bytes(std::span(data, size))), known_integers_(std::move(known_integers)) {}

  bool is_empty() const { return input_.empty(); }
  ByteView TakeBytes(std::size_t max_size) {
    const ByteView bytes = input_.first(std::min(max_size, input_.size()));
    input_ = input_.subspan(bytes.size());
    return bytes;
  }
  std::uint8_t TakeByte() { return is_empty() ? 0 : static_cast<std::uint8_t>(TakeBytes(1)[0]); }
  template <typename T>
  T Take() {
    T value{};
    Fill(value);
    return value;
  }

 private:
  std::uint64_t TakeInteger() {
    const std::uint8_t selector = TakeByte();
    if (selector >= 96 && selector < 160 && !known_integers_.empty()) {
      return known_integers_[selector % known_integers_.size()];
    }
    if (selector < 160) return selector % 4;
    if (selector < 192) return TakeByte();
    if (selector < 208) return TakeByte() * kKiB;
    const std::uint64_t power = std::uint64_t{1} << (TakeByte() % 64);
    if (selector < 240) return power + (selector % 4) - 1;
    return ~std::uint64_t{0} - (selector % 2 == 0 ? 0 : power);
  }

  void Fill(bool& value) { value = TakeByte() % 2 == 1; }
  template <Scalar T>
  void Fill(T& value) {
    value = static_cast<T>(TakeInteger());
  }
  void Fill(std::string& text) { text = AsString(TakeBytes(TakeByte() % 12)); }
  template <typename T>
  void Fill(std::vector<T>& values) {
    values.resize(TakeByte() % 4);
    for (T& value : values) Fill(value);
  }
  template <typename T, std::size_t kCount>
  void Fill(std::array<T, kCount>& values) {
    values.fill(Take<T>());
  }
  template <typename T>
  void Fill(std::optional<T>& value) {
    if (Take<bool>()) value = Take<T>();
  }
  template <typename... Types>
  void Fill(std::variant<Types...>& value) {
    std::size_t index = TakeByte() % sizeof...(Types);
    ((index-- == 0 ? Fill(value.template emplace<Types>()) : void()), ...);
  }
  template <typename T>
  requires std::is_class_v<T>
  void Fill(T& value) {
    value.VisitFields([this](auto&... fields) { (this->Fill(fields), ...); });
  }

  ByteView input_;
  std::vector<std::uint64_t> known_integers_;
};

}  // namespace stripeflow::fuzz
