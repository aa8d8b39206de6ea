#include "tools/salvage.h"

#include <algorithm>
#include <numeric>

namespace stripeflow {
namespace {

constexpr std::uint32_t kMaxBlockSize = 64 * kKiB;

class SalvagedFile final : public FileAccess {
 public:
  SalvagedFile(std::unique_ptr<FileAccess> file, std::string path, const FileAttributes& attributes,
               SalvageReport& report)
      : file_(std::move(file)),
        path_(std::move(path)),
        size_(attributes.size),
        block_size_(std::gcd(attributes.stripe_size, kMaxBlockSize)),
        report_(report) {}

  // Bisects a range that fails, down to single blocks.
  Result<std::uint64_t> Read(std::uint64_t offset, MutableByteView data) override {
    Result<std::uint64_t> size = file_->Read(offset, data);
    if (size.status().code() != EIO || offset >= size_) return size;
    data = data.first(std::min<std::uint64_t>(data.size(), size_ - offset));
    const std::uint64_t first_block = offset / block_size_;
    const std::uint64_t end_block = DivideRoundingUp(offset + data.size(), block_size_);
    if (end_block - first_block == 1) {
      std::ranges::fill(data, std::byte{0});
      report_.AddRange(path_, {offset, data.size()});
      return data.size();
    }
    const std::uint64_t head_size = std::midpoint(first_block, end_block) * block_size_ - offset;
    size = Read(offset, data.first(head_size));
    if (!size.ok() || *size < head_size) return size;
    SF_ASSIGN_OR_RETURN(const std::uint64_t tail_size,
                        Read(offset + head_size, data.subspan(head_size)));
    return head_size + tail_size;
  }

  Status Write(std::uint64_t offset, ByteView data) override { return file_->Write(offset, data); }
  Status Extend(std::uint64_t size) override { return file_->Extend(size); }
  Status Flush() override { return file_->Flush(); }
  Result<std::uint64_t> GetId() const override { return file_->GetId(); }
  Result<FileAttributes> GetAttributes() const override { return file_->GetAttributes(); }
  Status SetAttributes(const AttributeUpdate& update) override {
    return file_->SetAttributes(update);
  }
  std::uint64_t FindHole(std::uint64_t offset, std::uint64_t size) override {
    return file_->FindHole(offset, size);
  }
  std::size_t GetMinHoleSize() const override { return file_->GetMinHoleSize(); }

 private:
  const std::unique_ptr<FileAccess> file_;
  const std::string path_;
  const std::uint64_t size_;
  const std::uint64_t block_size_;
  SalvageReport& report_;
};

std::vector<Extent> MergeAdjacentRanges(std::vector<Extent> ranges) {
  std::ranges::sort(ranges, {}, &Extent::offset);
  std::vector<Extent> merged;
  for (const Extent& range : ranges) {
    if (merged.empty() || merged.back().end() != range.offset) merged.push_back({range.offset, 0});
    merged.back().size += range.size;
  }
  return merged;
}

}  // namespace

std::unique_ptr<FileAccess> SalvageReport::WrapFile(std::unique_ptr<FileAccess> file,
                                                    const std::string& path,
                                                    const FileAttributes& attributes) {
  if (attributes.is_size_lost) {
    const std::lock_guard lock(mutex_);
    losses_[path].minimum_size = attributes.size;
  }
  return std::make_unique<SalvagedFile>(std::move(file), path, attributes, *this);
}

void SalvageReport::AddRange(const std::string& path, Extent range) {
  const std::lock_guard lock(mutex_);
  losses_[path].ranges.push_back(range);
}

void SalvageReport::ReportLosses(const std::string& path) {
  const std::lock_guard lock(mutex_);
  const auto entry = losses_.find(path);
  if (entry == losses_.end()) return;
  entry->second.ranges = MergeAdjacentRanges(std::move(entry->second.ranges));
  on_losses_(path, entry->second);
}

std::map<std::string, FileLosses> SalvageReport::TakeLosses() {
  const std::lock_guard lock(mutex_);
  return std::exchange(losses_, {});
}

}  // namespace stripeflow
