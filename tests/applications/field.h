#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace applications {

inline constexpr int kDimensionCount = 3;
inline constexpr std::array<const char*, kDimensionCount> kDimensionNames = {"level", "latitude",
                                                                             "longitude"};
inline constexpr const char* kVariableName = "temperature";

template <typename T>
using Coordinates = std::array<T, kDimensionCount>;

template <typename T>
Coordinates<T> ConvertCoordinates(const Coordinates<int>& source) {
  return {static_cast<T>(source[0]), static_cast<T>(source[1]), static_cast<T>(source[2])};
}

// This rank's block of a three-dimensional field that is split by latitude and longitude.
struct Field {
  Coordinates<int> global_sizes{};
  Coordinates<int> starts{};
  Coordinates<int> counts{};
  std::vector<double> values;
};

// Each value depends only on its global index and `seed`, not on the number of ranks.
Field GenerateField(const Coordinates<int>& global_sizes, int seed);

enum class TransferMode : std::uint8_t { kCollective, kIndependent, kNonblocking };

struct Transfer {
  std::string path;
  bool is_write = false;
  TransferMode mode = TransferMode::kCollective;
};

// Each writes `field` to a new or existing file, or reads it. They abort the job on an error.
void TransferWithMpiIo(const Transfer& transfer, Field& field);
void TransferWithHdf5(const Transfer& transfer, Field& field);
void TransferWithNetcdf(const Transfer& transfer, Field& field);
void TransferWithPnetcdf(const Transfer& transfer, Field& field);

// Aborts the job with a message that names `operation` unless `code` is 0.
void CheckCode(int code, const char* operation);

}  // namespace applications
