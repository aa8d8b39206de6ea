#pragma once

#include <cstdint>
#include <optional>
#include <random>
#include <string>

#include "base/bytes.h"
#include "base/codec.h"

// A checkpoint is a sequence of `total_size` bytes, cut into transfers. This file maps ranks to
// transfers, and transfers to files.
namespace stripeflow {

enum class Pattern : std::uint8_t {
  kFilePerProcess,  // Each rank writes consecutive transfers to its own file.
  kShared,          // Each rank writes consecutive transfers to one file.
  kStrided,         // Rank r writes transfers r, r + rank_count, ... to one file.
};

enum class Phase : std::uint8_t { kWrite, kRead };

const char* GetPatternName(Pattern pattern);
const char* GetPhaseName(Phase phase);

struct Workload {
  Pattern pattern = Pattern::kFilePerProcess;
  std::uint32_t rank_count = 16;
  std::uint64_t transfer_size = 1 * kMiB;
  std::uint64_t total_size = 1 * kGiB;
  SF_FIELDS(pattern, rank_count, transfer_size, total_size)

  std::uint64_t GetTransferCount() const { return DivideRoundingUp(total_size, transfer_size); }
  // Where the consecutive transfers of `rank` start. `rank` may equal `rank_count`.
  std::uint64_t GetRankOffset(std::uint32_t rank) const;
};

// What a reader must know about the data that was written.
struct Checkpoint {
  static constexpr std::string_view kFilePrefix = "stripeflow-bench.";

  Workload writers;
  std::uint64_t seed = 0;
  SF_FIELDS(writers, seed)

  std::string GetFileName(std::uint32_t file_index) const;
  static bool IsFileName(const std::string& name) { return name.starts_with(kFilePrefix); }
};

// One read or write call.
struct FileCall {
  std::uint32_t file_index = 0;
  std::uint64_t file_offset = 0;
  std::uint64_t checkpoint_offset = 0;
  std::uint64_t size = 0;
};

// The calls of one rank. `workload` may differ from the writers' in everything but `total_size`;
// a transfer that spans several files then becomes several calls.
class CallSequence {
 public:
  // With `is_skewed`, each transfer is replaced by a random one from a Zipf distribution.
  CallSequence(const Checkpoint& checkpoint, const Workload& workload, std::uint32_t rank,
               bool is_skewed = false);

  std::optional<FileCall> TakeNext();

 private:
  std::uint64_t DrawZipfTransfer();
  std::uint32_t FindWriter(std::uint64_t checkpoint_offset) const;

  const Workload writers_;
  const Workload workload_;
  std::optional<std::mt19937_64> random_;
  std::uint64_t next_transfer_index_ = 0;
  std::uint64_t end_transfer_index_ = 0;
  std::uint64_t transfer_step_ = 1;
  // The rest of the current transfer.
  std::uint64_t offset_ = 0;
  std::uint64_t end_offset_ = 0;
};

}  // namespace stripeflow
