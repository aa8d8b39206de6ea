#include "protocol/parity_code.h"

#include <isa-l/erasure_code.h>

#include <array>

#include "base/xor.h"

namespace stripeflow {
namespace {

using Coefficient = unsigned char;

struct CodeTables {
  CodeTables() {
    for (std::size_t value = 0; value < products.size(); ++value) {
      auto coefficient = static_cast<Coefficient>(value);
      ec_init_tables(1, 1, &coefficient, products[value].data());
    }
    powers[0] = 1;
    for (std::size_t index = 1; index < powers.size(); ++index)
      powers[index] = gf_mul(powers[index - 1], 2);
  }

  std::array<std::array<unsigned char, 32>, 256> products{};  // ISA-L's form of each coefficient.
  std::array<Coefficient, kMaxGroupMemberCount> powers{};
};

const CodeTables& GetTables() {
  static const CodeTables tables;
  return tables;
}

Coefficient GetCoefficient(std::size_t row, std::size_t member_index) {
  SF_CHECK(row < kMaxParityCount && member_index < kMaxGroupMemberCount);
  return row == 0 ? 1 : GetTables().powers[member_index];
}

void AddProduct(MutableByteView target, Coefficient coefficient, ByteView source) {
  SF_CHECK(source.size() <= target.size());
  if (coefficient == 1) return XorInto(target, source);
  // ISA-L does not write to the table or the source.
  auto* table = const_cast<unsigned char*>(GetTables().products[coefficient].data());
  auto* input = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(source.data()));
  auto* output = reinterpret_cast<unsigned char*>(target.data());
  ec_encode_data_update(static_cast<int>(source.size()), 1, 1, 0, table, input, &output);
}

}  // namespace

void AddToParityRow(MutableByteView parity, std::size_t row, std::size_t member_index,
                    ByteView data) {
  AddProduct(parity, GetCoefficient(row, member_index), data);
}

ByteVector SolveOneErasure(ByteVector parity, std::size_t row, std::size_t member_index) {
  const Coefficient coefficient = GetCoefficient(row, member_index);
  if (coefficient == 1) return parity;
  ByteVector data(parity.size());
  AddProduct(data, gf_inv(coefficient), parity);
  return data;
}

// With row0 = x + y and row1 = a * x + b * y, x = (row1 + b * row0) / (a + b).
ByteVector SolveTwoErasures(ByteView row0, ByteView row1, std::size_t member_index,
                            std::size_t other_index) {
  SF_CHECK(member_index != other_index && row0.size() == row1.size());
  const Coefficient other = GetCoefficient(1, other_index);
  const Coefficient inverse = gf_inv(GetCoefficient(1, member_index) ^ other);
  ByteVector data(row0.size());
  AddProduct(data, inverse, row1);
  AddProduct(data, gf_mul(inverse, other), row0);
  return data;
}

}  // namespace stripeflow
