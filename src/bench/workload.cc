#include "bench/workload.h"

#include <algorithm>
#include <cmath>

namespace stripeflow {

const char* GetPatternName(Pattern pattern) {
  if (pattern == Pattern::kFilePerProcess) return "file-per-process";
  return pattern == Pattern::kShared ? "shared" : "strided";
}

const char* GetPhaseName(Phase phase) { return phase == Phase::kWrite ? "write" : "read"; }

std::uint64_t Workload::GetRankOffset(std::uint32_t rank) const {
  const __uint128_t transfer_index = __uint128_t{GetTransferCount()} * rank / rank_count;
  return static_cast<std::uint64_t>(
      std::min<__uint128_t>(transfer_index * transfer_size, total_size));
}

std::string Checkpoint::GetFileName(std::uint32_t file_index) const {
  if (writers.pattern != Pattern::kFilePerProcess) return fmt::format("{}shared", kFilePrefix);
  return fmt::format("{}{}", kFilePrefix, file_index);
}

CallSequence::CallSequence(const Checkpoint& checkpoint, const Workload& workload,
                           std::uint32_t rank, bool is_skewed)
    : writers_(checkpoint.writers), workload_(workload) {
  if (is_skewed) random_.emplace(std::random_device()());
  if (workload.pattern == Pattern::kStrided) {
    next_transfer_index_ = rank;
    end_transfer_index_ = workload.GetTransferCount();
    transfer_step_ = workload.rank_count;
  } else {
    next_transfer_index_ = DivideRoundingUp(workload.GetRankOffset(rank), workload.transfer_size);
    end_transfer_index_ =
        DivideRoundingUp(workload.GetRankOffset(rank + 1), workload.transfer_size);
  }
}

std::optional<FileCall> CallSequence::TakeNext() {
  if (offset_ == end_offset_) {
    if (next_transfer_index_ >= end_transfer_index_) return std::nullopt;
    offset_ = (random_ ? DrawZipfTransfer() : next_transfer_index_) * workload_.transfer_size;
    end_offset_ = std::min(offset_ + workload_.transfer_size, workload_.total_size);
    next_transfer_index_ += transfer_step_;
  }
  FileCall call{
      .file_offset = offset_, .checkpoint_offset = offset_, .size = end_offset_ - offset_};
  if (writers_.pattern == Pattern::kFilePerProcess) {
    call.file_index = FindWriter(offset_);
    call.file_offset -= writers_.GetRankOffset(call.file_index);
    call.size = std::min(call.size, writers_.GetRankOffset(call.file_index + 1) - offset_);
  }
  offset_ += call.size;
  return call;
}

// Inverts the distribution function of the density 1/x, the continuous form of Zipf's law.
std::uint64_t CallSequence::DrawZipfTransfer() {
  const std::uint64_t count = workload_.GetTransferCount();
  const double position = std::pow(count + 1, std::uniform_real_distribution<>()(*random_));
  return std::clamp<std::uint64_t>(position, 1, count) - 1;
}

// The inverse of GetRankOffset: the last rank whose first transfer is not after the offset's.
std::uint32_t CallSequence::FindWriter(std::uint64_t checkpoint_offset) const {
  const __uint128_t transfer_index = checkpoint_offset / writers_.transfer_size;
  return static_cast<std::uint32_t>(((transfer_index + 1) * writers_.rank_count - 1) /
                                    writers_.GetTransferCount());
}

}  // namespace stripeflow
