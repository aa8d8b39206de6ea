#include "store/log/superblock.h"

#include <algorithm>

#include "store/log/log_format.h"

namespace stripeflow {
namespace {

// Starts the payload in every format version.
struct Signature {
  std::uint64_t magic = 0x574f4c4650525453;  // "STRPFLOW"
  std::uint32_t format_version = kDiskFormatVersion;
  SF_FIELDS(magic, format_version)
};

// Returns nullopt for a copy that is not intact.
Result<std::optional<Superblock>> DecodeCopy(ByteView block) {
  Decoder decoder(OpenEnvelope(block).value_or(ByteView()));
  Signature signature;
  if (!decoder.Read(signature) || signature.magic != Signature().magic) return std::nullopt;
  if (signature.format_version < kMinDiskFormatVersion ||
      signature.format_version > kDiskFormatVersion) {
    return MakeError(ENOTSUP, "disk format_version={} is not supported; this build reads {} to {}",
                     signature.format_version, kMinDiskFormatVersion, kDiskFormatVersion);
  }
  Superblock superblock;
  if (!decoder.Read(superblock)) return std::nullopt;
  return superblock;
}

}  // namespace

void EncodeSuperblock(const Superblock& superblock, MutableByteView block) {
  ByteVector payload = Encode(Signature());
  Encoder(payload).Write(superblock);
  std::ranges::fill(block, std::byte{0});
  WriteEnvelope(payload, block);
}

Result<std::optional<Superblock>> DecodeSuperblock(ByteView blocks) {
  std::optional<Superblock> latest;
  for (std::size_t index = 0; index < kSuperblockCopyCount; ++index) {
    SF_ASSIGN_OR_RETURN(const std::optional<Superblock> copy,
                        DecodeCopy(blocks.subspan(index * kBlockSize, kBlockSize)));
    if (copy && (!latest || copy->sequence > latest->sequence)) latest = copy;
  }
  // Formatting writes block 0 first. If that write was torn, the other copy is still all zeros.
  const auto is_zero = [](std::byte value) { return value == std::byte{0}; };
  if (latest || std::ranges::all_of(blocks.subspan(kBlockSize), is_zero)) return latest;
  return MakeError(EIO, "no copy of the superblock is intact");
}

}  // namespace stripeflow
