#include "bench/workload.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "config/units.h"

namespace stripeflow {
namespace {

TransferMap MapTransfers(const Workload& workload, std::uint64_t seed) {
  return {workload.GetMinTransferSize(), workload.transfer_size, workload.total_size, seed};
}

// Divides transfers into `part_count` consecutive parts, which are equal, or with `is_zipf` have
// the density 1/x and at least one transfer each if there are enough. `part_index` may equal
// `part_count`.
std::uint64_t GetFirstTransfer(std::uint64_t transfer_count, std::uint32_t part_index,
                               std::uint32_t part_count, bool is_zipf) {
  if (!is_zipf || transfer_count < part_count || part_index == part_count) {
    return static_cast<std::uint64_t>(__uint128_t{transfer_count} * part_index / part_count);
  }
  const double fraction = std::log1p(part_index) / std::log1p(part_count);
  return part_index + static_cast<std::uint64_t>((transfer_count - part_count) * fraction);
}

}  // namespace

const char* GetPatternName(Pattern pattern) {
  if (pattern == Pattern::kFilePerProcess) return "file-per-process";
  return pattern == Pattern::kShared ? "shared" : "strided";
}

const char* GetPhaseName(Phase phase) { return phase == Phase::kWrite ? "write" : "read"; }

std::string Workload::FormatTransferSize() const {
  const std::string max_size = FormatExactSize(transfer_size);
  return min_transfer_size == 0 ? max_size : FormatExactSize(min_transfer_size) + ".." + max_size;
}

Status Workload::ParseTransferSize(std::string_view text) {
  const std::size_t separator = text.find("..");
  SF_ASSIGN_OR_RETURN(const std::uint64_t min_size, ParseSize(text.substr(0, separator)));
  SF_ASSIGN_OR_RETURN(const std::uint64_t max_size,
                      ParseSize(separator == text.npos ? text : text.substr(separator + 2)));
  if (min_size == 0) return MakeError(ERANGE, "{} is below the minimum of 1", text);
  if (min_size > max_size) return MakeError(ERANGE, "{} has its minimum above its maximum", text);
  transfer_size = max_size;
  min_transfer_size = min_size == max_size ? 0 : min_size;
  return {};
}

std::string Checkpoint::GetFileName(std::uint32_t file_index) const {
  if (writers.pattern != Pattern::kFilePerProcess && !writers.skews_files) {
    return fmt::format("{}shared", kFilePrefix);
  }
  return fmt::format("{}{}", kFilePrefix, file_index);
}

CallSequence::CallSequence(const Checkpoint& checkpoint, const Workload& workload,
                           std::uint32_t rank, bool is_skewed)
    : writers_(checkpoint.writers),
      written_transfers_(MapTransfers(writers_, checkpoint.seed)),
      transfers_(MapTransfers(workload, checkpoint.seed)) {
  if (is_skewed) random_.emplace(std::random_device()());
  const std::uint64_t count = transfers_.count();
  if (workload.pattern == Pattern::kStrided) {
    next_transfer_index_ = rank;
    end_transfer_index_ = count;
    transfer_step_ = workload.rank_count;
  } else {
    const bool is_zipf = workload.skews_files && workload.pattern == Pattern::kFilePerProcess;
    next_transfer_index_ = GetFirstTransfer(count, rank, workload.rank_count, is_zipf);
    end_transfer_index_ = GetFirstTransfer(count, rank + 1, workload.rank_count, is_zipf);
  }
}

std::optional<FileCall> CallSequence::TakeNext() {
  if (offset_ == end_offset_) {
    if (next_transfer_index_ >= end_transfer_index_) return std::nullopt;
    const std::uint64_t index = random_ ? DrawZipfTransfer() : next_transfer_index_;
    offset_ = transfers_.GetOffset(index);
    end_offset_ = transfers_.GetOffset(index + 1);
    next_transfer_index_ += transfer_step_;
  }
  const std::uint32_t file_index = FindFile(offset_);
  const FileCall call{.file_index = file_index,
                      .file_offset = offset_ - GetFileOffset(file_index),
                      .checkpoint_offset = offset_,
                      .size = std::min(end_offset_, GetFileOffset(file_index + 1)) - offset_};
  offset_ += call.size;
  return call;
}

// Inverts the distribution function of the density 1/x, the continuous form of Zipf's law.
std::uint64_t CallSequence::DrawZipfTransfer() {
  const std::uint64_t count = transfers_.count();
  const double position = std::pow(count + 1, std::uniform_real_distribution<>()(*random_));
  return std::clamp<std::uint64_t>(position, 1, count) - 1;
}

std::uint32_t CallSequence::FindFile(std::uint64_t checkpoint_offset) const {
  std::uint32_t begin = 0;
  for (std::uint32_t end = writers_.GetFileCount(); end - begin > 1;) {
    const std::uint32_t middle = std::midpoint(begin, end);
    (GetFileOffset(middle) <= checkpoint_offset ? begin : end) = middle;
  }
  return begin;
}

std::uint64_t CallSequence::GetFileOffset(std::uint32_t file_index) const {
  return written_transfers_.GetOffset(GetFirstTransfer(
      written_transfers_.count(), file_index, writers_.GetFileCount(), writers_.skews_files));
}

}  // namespace stripeflow
