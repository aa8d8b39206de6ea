#pragma once

#include <cstdint>
#include <optional>
#include <random>
#include <string>

#include "base/bytes.h"
#include "base/codec.h"
#include "bench/transfer_map.h"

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
  // If not 0, the sizes of transfers are log-uniform from this to `transfer_size`.
  std::uint64_t min_transfer_size = 0;
  // Cuts the checkpoint into `rank_count` files with Zipf-distributed sizes. With kFilePerProcess
  // each rank still writes one of them. Otherwise ranks share the large ones.
  bool skews_files = false;

  std::uint32_t GetFileCount() const {
    return pattern == Pattern::kFilePerProcess || skews_files ? rank_count : 1;
  }
  std::uint64_t GetMinTransferSize() const {
    return min_transfer_size == 0 ? transfer_size : min_transfer_size;
  }
  // "SIZE" or "MIN..MAX".
  std::string FormatTransferSize() const;
  Status ParseTransferSize(std::string_view text);
};

// What a reader must know about the data that was written.
struct Checkpoint {
  static constexpr std::string_view kFilePrefix = "stripeflow-bench.";

  Workload writers;
  std::uint64_t seed = 0;
  // Manifests store these. A new field goes last, and is 0 in an older manifest.
  SF_FIELDS(writers.pattern, writers.rank_count, writers.transfer_size, writers.total_size, seed,
            writers.min_transfer_size, writers.skews_files)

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
  std::uint32_t FindFile(std::uint64_t checkpoint_offset) const;
  // `file_index` may equal the file count.
  std::uint64_t GetFileOffset(std::uint32_t file_index) const;

  const Workload writers_;
  const TransferMap written_transfers_;
  const TransferMap transfers_;
  std::optional<std::mt19937_64> random_;
  std::uint64_t next_transfer_index_ = 0;
  std::uint64_t end_transfer_index_ = 0;
  std::uint64_t transfer_step_ = 1;
  // The rest of the current transfer.
  std::uint64_t offset_ = 0;
  std::uint64_t end_offset_ = 0;
};

}  // namespace stripeflow
