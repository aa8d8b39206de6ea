#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "base/codec.h"
#include "base/result.h"

namespace stripeflow {

using SecretKey = std::array<std::byte, 32>;
using Mac = std::array<std::byte, 16>;

// What a process proves when it connects.
struct Credentials {
  SecretKey secret{};  // The cluster key.
};

// `purpose` separates the uses of one key.
Mac ComputeMac(const SecretKey& key, std::string_view purpose, ByteView message);
// Compares in constant time.
bool AreMacsEqual(const Mac& left, const Mac& right);

// A key file holds 64 hexadecimal digits and has mode 0600. Creation fails if `path` exists.
Status CreateKeyFile(const std::string& path);
Result<SecretKey> ReadKeyFile(const std::string& path);

}  // namespace stripeflow
