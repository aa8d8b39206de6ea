#include "protocol/file_state.h"

#include <algorithm>
#include <utility>

namespace stripeflow {
namespace {

constexpr std::uint64_t kHidesNothingFlag = kMaxFileSize + 1;
constexpr std::uint8_t kDeletedFlag = 1;
constexpr std::uint8_t kLossMarksFlag = 2;

// Returns the boundary of `truncate` on `server` if it is later than `version`, otherwise null.
const TruncateBoundary* FindLaterBoundary(const Truncate& truncate, ServerId server,
                                          Version version) {
  for (const TruncateBoundary& boundary : truncate.boundaries) {
    if (boundary.server == server) return boundary.version > version ? &boundary : nullptr;
  }
  return nullptr;
}

// Returns whether `update` was added. A later truncate to the same size or less replaces one.
bool AddHidingTruncate(std::vector<Truncate>& truncates, const Truncate& update) {
  // Sizes increase with the revision, so the first later truncate is the smallest.
  const auto later = std::ranges::lower_bound(truncates, update.revision, {}, &Truncate::revision);
  if (later != truncates.end() && later->size <= update.size) return false;
  const auto end = std::ranges::upper_bound(truncates, update.revision, {}, &Truncate::revision);
  const auto start =
      std::ranges::lower_bound(truncates.begin(), end, update.size, {}, &Truncate::size);
  truncates.insert(truncates.erase(start, end), update);
  return true;
}

bool AddTruncate(std::vector<Truncate>& truncates, const Truncate& update) {
  const bool is_latest = truncates.empty() || update.revision > truncates.back().revision;
  if (update.hides_nothing && !is_latest) return false;
  std::optional<Truncate> last;
  if (!truncates.empty() && truncates.back().hides_nothing) {
    if (!is_latest) last = std::move(truncates.back());
    truncates.pop_back();
  }
  if (update.hides_nothing) last = update;
  const bool is_added = update.hides_nothing || AddHidingTruncate(truncates, update);
  if (last) truncates.push_back(std::move(*last));
  return is_added;
}

// A mark that precedes any truncate also precedes the latest one. Clamped, it is at most that
// truncate's size, which GetSize includes, so it is dropped.
bool IsTruncated(const std::vector<Truncate>& truncates, const SizeMark& mark) {
  return !truncates.empty() &&
         FindLaterBoundary(truncates.back(), mark.home, mark.version) != nullptr;
}

bool AddMark(std::vector<SizeMark>& marks, const SizeMark& update) {
  if (std::ranges::any_of(marks, [&](const auto& known) { return known.Dominates(update); })) {
    return false;
  }
  std::erase_if(marks, [&](const SizeMark& known) { return update.Dominates(known); });
  const auto get_order = [](const SizeMark& mark) { return std::pair(mark.home, mark.version); };
  marks.insert(std::ranges::upper_bound(marks, get_order(update), {}, get_order), update);
  return true;
}

bool AddDamage(std::vector<DamageMark>& marks, const DamageMark& update) {
  auto known = std::ranges::lower_bound(marks, update.server, {}, &DamageMark::server);
  if (known == marks.end() || known->server != update.server) {
    marks.insert(known, update);
    return true;
  }
  if (known->version >= update.version) return false;
  known->version = update.version;
  return true;
}

bool AddLoss(std::vector<LossMark>& marks, const LossMark& update) {
  const auto known = std::ranges::lower_bound(marks, update.home, {}, &LossMark::home);
  if (known == marks.end() || known->home != update.home) {
    marks.insert(known, update);
    return true;
  }
  const LossMark merged{update.home, std::max(known->max_version, update.max_version),
                        std::min(known->min_offset, update.min_offset),
                        std::max(known->max_offset, update.max_offset)};
  return std::exchange(*known, merged) != merged;
}

}  // namespace

void Truncate::EncodeTo(Encoder& encoder) const {
  encoder.Write(revision);
  encoder.Write(size | (hides_nothing ? kHidesNothingFlag : 0));
  encoder.Write(boundaries);
}

bool Truncate::DecodeFrom(Decoder& decoder) {
  if (!decoder.Read(revision) || !decoder.Read(size)) return false;
  hides_nothing = (size & kHidesNothingFlag) != 0;
  size &= ~kHidesNothingFlag;
  return decoder.Read(boundaries);
}

void FileState::EncodeTo(Encoder& encoder) const {
  const auto write = [&](const auto&... fields) { (encoder.Write(fields), ...); };
  const std::uint8_t flags =
      (is_deleted ? kDeletedFlag : 0) | (loss_marks.empty() ? 0 : kLossMarksFlag);
  write(flags, marks, truncates, damage_marks, migration);
  if (!loss_marks.empty()) write(loss_marks);
}

bool FileState::DecodeFrom(Decoder& decoder) {
  const auto read = [&](auto&... fields) { return (decoder.Read(fields) && ...); };
  std::uint8_t flags = 0;
  if (!read(flags, marks, truncates, damage_marks, migration) ||
      flags > (kDeletedFlag | kLossMarksFlag)) {
    return false;
  }
  is_deleted = (flags & kDeletedFlag) != 0;
  loss_marks.clear();
  return (flags & kLossMarksFlag) == 0 || (read(loss_marks) && !loss_marks.empty());
}

bool FileState::Merge(const FileState& update) {
  if (is_deleted) return false;
  if (update.is_deleted) {
    *this = FileState{.is_deleted = true};
    return true;
  }
  bool is_changed = false;
  for (const Truncate& truncate : update.truncates) is_changed |= AddTruncate(truncates, truncate);
  if (is_changed) {
    std::erase_if(marks, [&](const SizeMark& mark) { return IsTruncated(truncates, mark); });
  }
  for (const SizeMark& mark : update.marks) {
    if (!IsTruncated(truncates, mark)) is_changed |= AddMark(marks, mark);
  }
  for (const DamageMark& mark : update.damage_marks) is_changed |= AddDamage(damage_marks, mark);
  for (const LossMark& mark : update.loss_marks) is_changed |= AddLoss(loss_marks, mark);
  is_changed |= migration.Merge(update.migration);
  return is_changed;
}

std::uint64_t FileState::GetSize() const {
  std::uint64_t size = truncates.empty() ? 0 : truncates.back().size;
  for (const SizeMark& mark : marks) size = std::max(size, mark.end);
  return size;
}

std::optional<SizeMark> FileState::GetLatestMark(ServerId home) const {
  const auto next = std::ranges::upper_bound(marks, home, {}, &SizeMark::home);
  if (next == marks.begin() || next[-1].home != home) return std::nullopt;
  return next[-1];
}

std::int64_t FileState::GetWriteTime() const {
  return static_cast<std::int64_t>(GetLatestMark(kNoServer).value_or(SizeMark()).version);
}

Revision FileState::GetTruncateRevision() const {
  return truncates.empty() ? 0 : truncates.back().revision;
}

std::uint64_t FileState::GetVisibleEnd(ServerId home, Version version) const {
  // Sizes and versions both increase, so the first later truncate is the smallest.
  const auto first_later = std::ranges::partition_point(truncates, [&](const Truncate& truncate) {
    return FindLaterBoundary(truncate, home, version) == nullptr;
  });
  if (first_later == truncates.end()) return kMaxFileSize;
  return FindLaterBoundary(*first_later, home, version)->local_size;
}

Version FileState::GetDamageVersion(ServerId server) const {
  const auto mark = std::ranges::find(damage_marks, server, &DamageMark::server);
  return mark == damage_marks.end() ? 0 : mark->version;
}

std::uint64_t FileState::GetDamageEnd(ServerId server) const {
  const Version damage_version = GetDamageVersion(server);
  return damage_version == 0 ? 0 : GetVisibleEnd(server, damage_version);
}

bool FileState::IsSizeDamaged(ServerId server) const {
  return GetDamageEnd(server) == kMaxFileSize;
}

bool FileState::IsSizeDamaged() const {
  return std::ranges::any_of(damage_marks,
                             [this](const DamageMark& mark) { return IsSizeDamaged(mark.server); });
}

}  // namespace stripeflow
