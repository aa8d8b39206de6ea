#pragma once

#include <cstdint>

// While several threads write to a file, the size in the kernel's inode is the file's size plus
// kInflationSize: see fuse/kernel_size.h.
namespace stripeflow {

// Far from any offset that a program would choose. Its low 32 bits are zero, so it does not change
// the int that FIONREAD computes from the inode.
inline constexpr std::uint64_t kInflationSize = 0x7A5F'3C00'0000'0000;
// Larger files are not inflated.
inline constexpr std::uint64_t kMaxInflatableSize = std::uint64_t{1} << 56;

// Whether the kernel may have computed `offset` from an inflated size.
constexpr bool IsInflatedOffset(std::uint64_t offset) {
  return offset - kInflationSize <= kMaxInflatableSize;
}

}  // namespace stripeflow
