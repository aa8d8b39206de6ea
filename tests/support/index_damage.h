#pragma once

#include <filesystem>
#include <fstream>
#include <string_view>

namespace stripeflow::test {

// Flips a bit in each file of a closed store's index whose name contains `name_part`, at its size
// divided by `offset_divisor`.
inline void DamageIndexFiles(const std::filesystem::path& data_directory,
                             std::string_view name_part, std::size_t offset_divisor = 2) {
  for (const auto& entry : std::filesystem::directory_iterator(data_directory / "index")) {
    if (entry.path().filename().string().find(name_part) == std::string::npos) continue;
    std::fstream file(entry.path(), std::ios::in | std::ios::out | std::ios::binary);
    const auto offset = static_cast<std::streamoff>(entry.file_size() / offset_divisor);
    const int value = file.seekg(offset).get();
    file.seekp(offset).put(static_cast<char>(value ^ 1));
  }
}

}  // namespace stripeflow::test
