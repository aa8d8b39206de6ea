#include "client/size/size_lease_tracker.h"

#include "protocol/size_batch_messages.h"

namespace stripeflow::client {

bool SizeLeaseTracker::AreRecallsEnabled() { return formats_.IsActive(kSizeRecallFormatVersion); }

std::shared_ptr<const std::atomic<bool>> SizeLeaseTracker::TrackLeases(FileId file) {
  if (flags_.size() >= removal_threshold_) {
    std::erase_if(flags_, [](const auto& entry) { return entry.second.expired(); });
    removal_threshold_ = 2 * flags_.size() + kMinRemovalCount;
  }
  std::weak_ptr<std::atomic<bool>>& reference = flags_[file];
  std::shared_ptr<std::atomic<bool>> is_recalled = reference.lock();
  if (!is_recalled) reference = is_recalled = std::make_shared<std::atomic<bool>>(false);
  return is_recalled;
}

StreamId SizeLeaseTracker::OpenRecallStream(ServerLink& link) {
  return streams_.try_emplace(link.id(), *this, link.channel()).first->second.Open();
}

void SizeLeaseTracker::EndLeases(FileId file) {
  const auto entry = flags_.extract(file);
  if (entry.empty()) return;
  if (const auto is_recalled = entry.mapped().lock()) *is_recalled = true;
}

StreamId SizeLeaseTracker::Stream::Open() {
  if (id_ == 0) id_ = channel_.OpenStream(*this);
  return id_;
}

void SizeLeaseTracker::Stream::OnFrame(const Frame& frame) {
  const Result<SizeLeaseRecall> recall = Decode<SizeLeaseRecall>(frame.body);
  if (frame.type != SizeLeaseRecall::kType || !recall.ok()) return;
  tracker_.EndLeases(recall->file);
  channel_.Send(id_, *recall);
}

// A write-back waits for no recall, so it relies on the order of one connection's frames.
void SizeLeaseTracker::Stream::OnError(const Status& /*error*/) {
  id_ = 0;
  while (!tracker_.flags_.empty()) tracker_.EndLeases(tracker_.flags_.begin()->first);
}

}  // namespace stripeflow::client
