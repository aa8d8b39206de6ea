#include "check/bit_flips.h"

#include <fcntl.h>

#include <array>
#include <cstring>

#include "base/file_descriptor.h"

namespace stripeflow::check {
namespace {

// Data is stored at any alignment. A sample contains one aligned word of it.
using Sample = std::array<std::byte, 2 * kWordSize - 1>;

std::optional<std::size_t> FindMatchingWord(const Sample& sample, const PatternMatcher& matcher) {
  for (std::size_t index = 0; index < kWordSize; ++index) {
    std::uint64_t word = 0;
    std::memcpy(&word, &sample[index], kWordSize);
    if (matcher.MatchesWord(word)) return index;
  }
  return std::nullopt;
}

}  // namespace

Result<std::size_t> FlipBits(const std::string& path, const PatternMatcher& matcher,
                             std::size_t sample_count, Random& random) {
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file.is_valid()) return MakeSystemError("cannot open " + path);
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  const off_t file_size = ::lseek(file.get(), 0, SEEK_END);
  if (file_size < 0) return MakeSystemError("cannot seek in " + path);
  std::size_t flipped_count = 0;
  for (; sample_count > 0; --sample_count) {
    const auto offset = static_cast<off_t>(random.DrawUniform(0, file_size));
    Sample sample{};
    if (::pread(file.get(), sample.data(), sample.size(), offset) < 0) {
      return MakeSystemError("cannot read " + path);
    }
    const std::optional<std::size_t> index = FindMatchingWord(sample, matcher);
    if (!index) continue;
    const std::byte flipped = sample[*index] ^ (std::byte{1} << random.DrawUniform(0, 7));
    if (::pwrite(file.get(), &flipped, 1, offset + static_cast<off_t>(*index)) != 1) {
      return MakeSystemError("cannot write " + path);
    }
    ++flipped_count;
  }
  if (::fdatasync(file.get()) != 0) return MakeSystemError("cannot flush " + path);
  return flipped_count;
}

}  // namespace stripeflow::check
