#include "store/log/append_queue.h"

#include <algorithm>

namespace stripeflow {
namespace {

// While both wait, foreground records get this many bytes for each background byte.
constexpr std::int64_t kForegroundWeight = 8;

// Commit records, location records and parity end a write call, so their delay adds to its latency.
bool EndsWriteCall(const Record& record) {
  if (const auto* put = std::get_if<PutFragment>(&record)) {
    return put->entry.state == FragmentState::kRemote;
  }
  if (const auto* file = std::get_if<UpdateFile>(&record)) {
    const FileState& update = file->update;
    return !update.is_deleted && update.truncates.empty() && update.damage_marks.empty();
  }
  return std::holds_alternative<PutGroup>(record) ||
         std::holds_alternative<PutPeerPositions>(record);
}

// Control records compare equal to each other, and greater than data.
std::tuple<bool, FileId, ServerId, std::uint64_t> GetRoundOrder(const PendingAppend& append) {
  if (append.entry.data_size == 0) return {true, 0, 0, 0};
  const auto& put = std::get<PutFragment>(append.entry.record);
  return {false, put.file, put.entry.fragment.home, put.entry.fragment.extents.front().offset};
}

}  // namespace

SpaceClass PendingAppend::GetSpaceClass() const {
  if (entry.source) return SpaceClass::kRelocation;
  return entry.data_size != 0 ? SpaceClass::kData : SpaceClass::kControl;
}

AppendQueue::Lane AppendQueue::ChooseLane(const PendingAppend& append) {
  const SpaceClass space_class = append.GetSpaceClass();
  if (space_class == SpaceClass::kRelocation) return kRelocation;
  if (space_class == SpaceClass::kData && append.priority == IoPriority::kBackground) {
    return kBackground;
  }
  return EndsWriteCall(append.entry.record) && !append.follows_queued_data ? kUrgent : kNextRound;
}

void AppendQueue::Push(PendingAppend append) {
  size_ += append.GetSize();
  lanes_[ChooseLane(append)].push_back(std::move(append));
}

void AppendQueue::StartRound() {
  lanes_[kNextRound].sort([](const PendingAppend& left, const PendingAppend& right) {
    return GetRoundOrder(left) < GetRoundOrder(right);
  });
  lanes_[kRound].swap(lanes_[kNextRound]);
}

bool AppendQueue::IsWritable(Lane lane, const SegmentTable& segments) const {
  return !lanes_[lane].empty() && segments.CanWrite(lanes_[lane].front().GetSpaceClass());
}

const PendingAppend* AppendQueue::Peek(const SegmentTable& segments) {
  if (lanes_[kRound].empty() && !lanes_[kNextRound].empty()) StartRound();
  // The round waits for blocked urgent records, because its control records must follow them.
  const Lane foreground = lanes_[kUrgent].empty() ? kRound : kUrgent;
  const bool is_background_due = background_credit_ > 0;
  for (const Lane lane :
       {kRelocation, is_background_due ? kBackground : foreground, foreground, kBackground}) {
    if (!IsWritable(lane, segments)) continue;
    peeked_lane_ = lane;
    return &lanes_[lane].front();
  }
  return nullptr;
}

PendingAppend AppendQueue::Pop() {
  PendingAppend append = std::move(lanes_[peeked_lane_].front());
  lanes_[peeked_lane_].pop_front();
  size_ -= append.GetSize();
  const auto size = static_cast<std::int64_t>(append.GetSize());
  if (peeked_lane_ != kBackground) {
    if (background_credit_ <= 0) background_credit_ += size;
  } else if (background_credit_ > 0) {
    background_credit_ -= kForegroundWeight * size;
  }
  return append;
}

std::vector<PendingAppend> AppendQueue::TakeBlocked() {
  std::vector<PendingAppend> taken;
  const auto take_if = [&](auto predicate) {
    for (std::list<PendingAppend>& lane : lanes_) {
      for (PendingAppend& append : std::exchange(lane, {})) {
        if (predicate(append)) {
          size_ -= append.GetSize();
          taken.push_back(std::move(append));
        } else {
          lane.push_back(std::move(append));
        }
      }
    }
  };
  take_if([](const PendingAppend& append) {
    return append.GetSpaceClass() == SpaceClass::kData || append.follows_queued_data;
  });
  if (taken.empty()) take_if([](const PendingAppend&) { return true; });
  return taken;
}

}  // namespace stripeflow
