#include "fuse/prepared_creates.h"

#include <algorithm>

namespace stripeflow::mount {

void PreparedCreates::Begin(pid_t thread_id, std::uint64_t directory_handle,
                            const PathReference& path) {
  const std::scoped_lock lock(mutex_);
  sequences_[thread_id] = {directory_handle, path};
}

bool PreparedCreates::IsPreparedIn(pid_t thread_id, FileId directory) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = sequences_.find(thread_id);
  return entry != sequences_.end() && entry->second.path.base == directory;
}

bool PreparedCreates::IsBeingCreated(const PathReference& path) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(sequences_,
                             [&](const auto& entry) { return entry.second.IsCreating(path); });
}

bool PreparedCreates::SetLookupResult(pid_t thread_id, const PathReference& path,
                                      const FileInfo& directory,
                                      const std::optional<FileInfo>& file, TimePoint now) {
  if (!file && IsBeingCreated(path)) return false;
  const std::scoped_lock lock(mutex_);
  Sequence* sequence = Find(thread_id, path, State::kLookingUp);
  if (sequence == nullptr || (!file && sequence->is_name_seen)) return false;
  sequence->state = file ? State::kFound : State::kAbsent;
  sequence->expiry = now + kLifetime;
  sequence->directory = directory;
  if (file) sequence->file = *file;
  return true;
}

void PreparedCreates::NoteExistingName(const PathReference& path) {
  const std::scoped_lock lock(mutex_);
  for (auto& [thread_id, sequence] : sequences_) {
    if (sequence.IsFor(path)) sequence.is_name_seen = true;
  }
}

std::optional<FileInfo> PreparedCreates::FindDirectory(pid_t thread_id, FileId id,
                                                       TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = sequences_.find(thread_id);
  if (entry == sequences_.end() || entry->second.path.base != id || now >= entry->second.expiry) {
    return std::nullopt;
  }
  return entry->second.directory;
}

std::optional<PreparedLookup> PreparedCreates::FindLookupResult(pid_t thread_id,
                                                                const PathReference& path,
                                                                TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const auto entry = sequences_.find(thread_id);
  if (entry == sequences_.end() || !entry->second.IsFor(path)) return std::nullopt;
  const Sequence& sequence = entry->second;
  const bool is_current = now < sequence.expiry;
  const bool is_resumed = sequence.state == State::kResumed;
  const bool is_absent = sequence.state == State::kAbsent;
  if (is_absent && is_current && !sequence.is_name_seen) return PreparedLookup();
  // Other states are those of an interrupted sequence.
  if (!is_resumed && !is_absent && sequence.state != State::kFound) return std::nullopt;
  std::optional<PreparedLookup> result;
  if (is_resumed || (!is_absent && is_current)) result = {sequence.file, is_resumed};
  sequences_.erase(entry);
  return result;
}

bool PreparedCreates::Defer(const PathReference& path, const DeferredCreate& create,
                            TimePoint now) {
  const std::scoped_lock lock(mutex_);
  Sequence* sequence = Find(create.caller.pid, path, State::kAbsent);
  const bool is_lock_contended = std::ranges::any_of(sequences_, [&](const auto& entry) {
    return entry.second.path.base == path.base && !entry.second.IsFor(path);
  });
  if (sequence == nullptr || !is_lock_contended) return false;
  sequence->state = State::kDeferred;
  sequence->expiry = now + kLifetime;
  sequence->create = create;
  return true;
}

std::optional<DeferredCreate> PreparedCreates::TakeDeferred(pid_t thread_id,
                                                            const PathReference& path,
                                                            TimePoint now) {
  const std::scoped_lock lock(mutex_);
  Sequence* sequence = Find(thread_id, path, State::kDeferred);
  if (sequence == nullptr || now >= sequence->expiry) return std::nullopt;
  sequence->state = State::kCreating;
  return sequence->create;
}

void PreparedCreates::SetCreatedFile(pid_t thread_id, const PathReference& path, FileInfo file,
                                     TimePoint now) {
  const std::scoped_lock lock(mutex_);
  Sequence* sequence = Find(thread_id, path, State::kCreating);
  if (sequence == nullptr) return;
  sequence->state = State::kCreated;
  // The metadata service has just checked the thread's access to the directory.
  sequence->expiry = now + kLifetime;
  sequence->file = std::move(file);
}

void PreparedCreates::Resume(pid_t thread_id, const PathReference& path) {
  const std::scoped_lock lock(mutex_);
  if (Sequence* sequence = Find(thread_id, path, State::kCreated))
    sequence->state = State::kResumed;
}

void PreparedCreates::End(pid_t thread_id, const PathReference& path) {
  const std::scoped_lock lock(mutex_);
  const auto entry = sequences_.find(thread_id);
  if (entry != sequences_.end() && entry->second.IsFor(path)) sequences_.erase(entry);
}

void PreparedCreates::EndAll(std::uint64_t directory_handle) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(sequences_, [&](const auto& entry) {
    return entry.second.directory_handle == directory_handle;
  });
}

PreparedCreates::Sequence* PreparedCreates::Find(pid_t thread_id, const PathReference& path,
                                                 State state) {
  const auto entry = sequences_.find(thread_id);
  if (entry == sequences_.end()) return nullptr;
  return entry->second.state == state && entry->second.IsFor(path) ? &entry->second : nullptr;
}

}  // namespace stripeflow::mount
