#include "preload/attachment_cache.h"

#include <sys/shm.h>

namespace stripeflow::preload {
namespace {

std::optional<Attachment> RequestAttachment(int descriptor) {
  const auto buffer = std::make_unique<AttachmentBuffer>();
  const int size = ::ioctl(descriptor, kAttachIoctl, buffer->data());
  if (size < 0 || static_cast<std::size_t>(size) > buffer->size()) return std::nullopt;
  Result<Attachment> attachment = Decode<Attachment>(ByteView(*buffer).first(size));
  if (!attachment.ok() || attachment->file_index >= SharedSegment::kMaxFileCount) {
    return std::nullopt;
  }
  return std::move(*attachment);
}

}  // namespace

bool AttachedFile::IsCurrent() const {
  return shared_state().file_id == file_id && ReadBootClockNs() < segment->heartbeat_deadline_ns;
}

bool AttachedFile::MayHaveLostLock() const {
  const std::int64_t deadline_ns = shared_state().lock_deadline_ns;
  return deadline_ns != kNoDeadline && (ReadBootClockNs() >= deadline_ns || !IsCurrent());
}

std::shared_ptr<const AttachedFile> AttachmentCache::Attach(int descriptor, const FileKey& key,
                                                            bool is_write) {
  if (auto cached = FindCurrent(key, is_write)) return cached;
  std::optional<Attachment> attachment = RequestAttachment(descriptor);
  if (!attachment) return nullptr;

  const std::scoped_lock lock(mutex_);
  SharedSegment* segment = MapSegment(*attachment);
  if (segment == nullptr) return nullptr;
  auto file = std::make_shared<const AttachedFile>(
      AttachedFile{std::move(*attachment), key.file_id, segment});
  // Another thread may have replaced the descriptor since `key` was determined.
  if (file->shared_state().file_id != key.file_id) return nullptr;
  if (files_.size() >= kMaxFileCount) files_.clear();
  return files_[key] = std::move(file);
}

std::shared_ptr<const AttachedFile> AttachmentCache::FindCurrent(const FileKey& key,
                                                                 bool is_write) {
  const std::scoped_lock lock(mutex_);
  const auto entry = files_.find(key);
  if (entry == files_.end() || !entry->second->IsCurrent()) return nullptr;
  return !is_write || entry->second->attachment.can_write ? entry->second : nullptr;
}

SharedSegment* AttachmentCache::MapSegment(const Attachment& attachment) {
  const auto entry = segments_by_nonce_.find(attachment.segment_nonce);
  if (entry != segments_by_nonce_.end()) return entry->second;

  shmid_ds status{};
  if (::shmctl(attachment.segment_id, IPC_STAT, &status) != 0 ||
      status.shm_segsz != sizeof(SharedSegment)) {
    return nullptr;
  }
  void* address = ::shmat(attachment.segment_id, nullptr, 0);
  if (address == reinterpret_cast<void*>(-1)) return nullptr;
  auto* segment = static_cast<SharedSegment*>(address);
  if (segment->nonce != attachment.segment_nonce) {
    ::shmdt(address);
    return nullptr;
  }
  return segments_by_nonce_[segment->nonce] = segment;
}

}  // namespace stripeflow::preload
