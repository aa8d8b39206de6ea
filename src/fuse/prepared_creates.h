#pragma once

#include <fuse_lowlevel.h>

#include <mutex>
#include <optional>
#include <unordered_map>

#include "base/event_loop.h"
#include "protocol/meta_namespace_messages.h"

namespace stripeflow::mount {

// A create request that has passed the kernel's checks.
struct DeferredCreate {
  fuse_ctx caller{};
  mode_t mode = 0;
};

struct PreparedLookup {
  std::optional<FileInfo> file;
  bool is_own = false;  // The thread has created it.
};

// The threads that are in the sequence of mount_protocol/create_protocol.h, and the answers to
// their requests under the directory's lock. An answer goes only to its own thread. Thread-safe.
class PreparedCreates {
 public:
  // Of each answer, except for the created file.
  static constexpr Duration kLifetime = 1s;

  // Call it before the lookups whose results go to SetLookupResult. It ends an earlier sequence.
  void Begin(pid_t thread_id, std::uint64_t directory_handle, const PathReference& path);
  bool IsPreparedIn(pid_t thread_id, FileId directory) const;
  bool IsBeingCreated(const PathReference& path) const;
  // Returns false, without an effect, if `file` is absent but this mount has since seen the name or
  // is about to create it. ENOENT would detach the kernel's entry from the file's other users.
  bool SetLookupResult(pid_t thread_id, const PathReference& path, const FileInfo& directory,
                       const std::optional<FileInfo>& file, TimePoint now);
  // Call it before each reply from which the kernel learns that `path` exists.
  void NoteExistingName(const PathReference& path);

  // These return nullopt if the request needs its usual call.
  std::optional<FileInfo> FindDirectory(pid_t thread_id, FileId id, TimePoint now) const;
  std::optional<PreparedLookup> FindLookupResult(pid_t thread_id, const PathReference& path,
                                                 TimePoint now);

  // Accepts the request of a prepared thread if other threads will need the directory's lock.
  bool Defer(const PathReference& path, const DeferredCreate& create, TimePoint now);
  std::optional<DeferredCreate> TakeDeferred(pid_t thread_id, const PathReference& path,
                                             TimePoint now);
  void SetCreatedFile(pid_t thread_id, const PathReference& path, FileInfo file, TimePoint now);
  void Resume(pid_t thread_id, const PathReference& path);

  void End(pid_t thread_id, const PathReference& path);
  void EndAll(std::uint64_t directory_handle);

 private:
  enum class State : std::uint8_t {
    kLookingUp,
    kFound,
    kAbsent,
    kDeferred,
    kCreating,
    kCreated,
    kResumed
  };
  struct Sequence {
    bool IsFor(const PathReference& other) const { return path.GetFields() == other.GetFields(); }
    bool IsCreating(const PathReference& other) const {
      return state >= State::kAbsent && IsFor(other);
    }

    std::uint64_t directory_handle = 0;
    PathReference path;
    State state = State::kLookingUp;
    bool is_name_seen = false;
    TimePoint expiry = TimePoint::min();
    FileInfo directory;
    DeferredCreate create;
    FileInfo file;  // That was found or created.
  };

  Sequence* Find(pid_t thread_id, const PathReference& path, State state);

  mutable std::mutex mutex_;
  std::unordered_map<pid_t, Sequence> sequences_;
};

}  // namespace stripeflow::mount
