#pragma once

#include <cstdint>

// While a file is open, the size in the kernel's inode is the file's size plus
// kInflationSize, plus a multiple of kInflationStep: see fuse/inodes/kernel_size.h.
namespace stripeflow {

// Far from any offset that a program would choose. Its low 32 bits are zero, so it does not change
// the int that FIONREAD computes from the inode.
inline constexpr std::uint64_t kInflationSize = 0x7A5F'3C00'0000'0000;
// The inflation grows by this much when the file shrinks. Only smaller files are inflated.
inline constexpr std::uint64_t kInflationStep = std::uint64_t{1} << 50;
inline constexpr std::uint64_t kInflationStepCount = 256;

// Whether the kernel may have computed `offset` from an inflated size.
constexpr bool IsInflatedOffset(std::uint64_t offset) {
  return offset - kInflationSize < kInflationStepCount * kInflationStep;
}

}  // namespace stripeflow
