#pragma once

#include <memory>
#include <optional>

#include "base/event_loop.h"
#include "net/service.h"
#include "protocol/data_messages.h"
#include "protocol/meta_membership_messages.h"
#include "protocol/rebuild_reserve.h"
#include "redundancy/redundancy_host.h"
#include "store/store.h"

namespace stripeflow {

class MetaClient;

struct RedundancyOptions {
  ServerId server_id = 0;
  Incarnation incarnation = 0;
  SecretKey cluster_key{};
  // Nullopt for a new server, after a clean shutdown, and without parity.
  std::optional<PendingRepair> repair_order;
  // This is an acting owner. Its store is an ActingStore, and it has no `repair_order`.
  bool is_acting = false;
  // A written range is checked for overwritten data after this long without a write to it.
  Duration quiet_period = 1s;
  // The most fragments per home that one step of a scan holds in memory.
  std::size_t page_size = 512;
  ReservePolicy reserve_policy = ReservePolicy::kAuto;
  std::uint32_t rebuild_percent = 0;  // See ServerOptions.
};

// What an answer needs to be current. A read of bytes below a known size needs no size marks.
enum class CatchUpScope : std::uint8_t { kAll, kWithoutMarks };

enum class RedundancyPhase : std::uint8_t { kCatchingUp, kRebuilding, kHealthy };

// Counters run from the start of the process.
struct RedundancyStatistics {
  RedundancyPhase phase = RedundancyPhase::kHealthy;
  std::uint64_t rebuilt_bytes = 0;         // Missing data repaired from parity.
  std::uint64_t remaining_bytes = 0;       // Missing data that is not repaired yet.
  std::uint64_t remaining_file_count = 0;  // Files that still wait for re-protection.
  std::uint64_t returned_bytes = 0;        // Handed-off data pulled back from delegates.
  std::uint64_t copied_bytes = 0;          // Data stored for the rebuild of another shard.
  std::uint64_t repaired_bytes = 0;        // Data replaced after a checksum error.
  std::uint64_t protected_bytes = 0;       // Parity that this server computed and stored.
  std::uint64_t pass_count = 0;            // Passes whose descriptors this server has collected.
  std::uint64_t freed_record_count = 0;    // Overwritten data, obsolete parity and orphans.
  std::uint64_t unrecoverable_fragment_count = 0;  // Currently known; reads of them fail with EIO.
  FileId blocked_file = 0;                         // See RebuildStatus.
};

// The server side of parity and handoff: catch-up, rebuild, repair and reclamation. It runs on the
// server's event loop. Destroy the Service first, and cancel the tasks that it returned.
class RedundancyManager {
 public:
  // Registers the handlers of FetchFragmentRequest, FetchParityRequest and the peer messages, and
  // starts the background work. Call it after registration and Store::Start, before accepting a
  // write. `view` was read at or after the registration. The service's
  // reply check must verify the lease.
  RedundancyManager(EventLoop& loop, Network& network, Service& service, Store& store,
                    MetaClient& meta, RedundancyHost& host, RedundancyOptions options,
                    const ClusterView& view);
  ~RedundancyManager();

  // Call with every new cluster view. After the lease was lost, call it with a view that was read
  // at or after the new grant, before answering again.
  void UpdatePeers(const ClusterView& view);

  // Return kFencedError if a dependency is outdated, this server's own included. On success, call
  // Store::Append without suspending in between.
  Status CheckFence(const Dependency& dependency) const;
  // `open_time` is when the flow of `parity` arrived.
  Status CheckFence(FileId file, const ParityData& parity, TimePoint open_time) const;
  Status CheckDomains(Revision domain_revision) const;
  // Call in the same way before appending a client's fragment. Returns kRetryError while the
  // fragment is being revoked or freed, or the logged bound of the unconfirmed versions is above
  // it.
  Status CheckFragment(FileId file, const FragmentKey& key, ServerId delegate = kNoServer);
  // CheckFragment and CheckFence, for a location record. See LocationRequest::home_incarnation.
  Status CheckLocation(FileId file, const FragmentLocation& location, Incarnation home_incarnation);
  // See RedundancyHost::ListUnconfirmedDelegates.
  std::optional<std::set<ServerId>> ListUnconfirmedDelegates(FileId file) const;

  // Call before admitting a flow of new data. Returns kRetryError while the disk is nearly full and
  // overwritten data is about to be freed, so that rewriting a file does not fill it. A write with
  // a high `age`, or less than that left as its `timeout`, may use the remaining space.
  Status CheckSpace(Duration age, Duration timeout) const;
  // Call for each write flow. Returns whether this disk is so much fuller than its peers that
  // parity and handoffs should go elsewhere.
  bool CheckOverfull(FileId file);
  // Call after the store has refused a record of a write that began at `start_time` with ENOSPC.
  // Returns kRetryError while a deletion or reclamation may make room well before `deadline`.
  Status CheckDiskStaysFull(TimePoint start_time, TimePoint deadline);

  // Whether the disk is known to be current for every file. Otherwise a read or size query must
  // first call WaitUntilCaughtUp, which returns kRetryError at `deadline`.
  bool IsCaughtUp() const;
  Task<Status> WaitUntilCaughtUp(FileId file, TimePoint deadline);
  // The same for the file's state and the ascending local `ranges` only, which may be sooner.
  Task<Status> WaitUntilRangesCaughtUp(FileId file, std::vector<Extent> ranges, TimePoint deadline,
                                       CatchUpScope scope);
  // Whether the store has refused a record of the unfinished catch-up with ENOSPC.
  bool LacksSpaceForCatchUp() const;
  // Whether the catch-up has finished only for CatchUpScope::kWithoutMarks.
  bool HasOnlyMarksPending() const;
  // Whether the catch-up may still add a failed write's copy to a range that it lets clients read.
  bool IsScanningAfterReturn() const;

  // Returns the verified data of a fragment of this home that is kMissing, kRemote, or kStored with
  // a checksum error, from its delegate or from parity. Missing and damaged data is also stored.
  // kRetryError, also at `deadline`: look the range up again. EIO: more was lost than parity
  // covers.
  Task<Result<SharedBytes>> RecoverFragment(FileId file, FragmentEntry entry, TimePoint deadline);

  // Whether a fragment of this home may be in no group. A read must then call ProtectFragment.
  bool IsUnconfirmed(FileId file, const FragmentEntry& entry) const;
  // Returns once the fragment is in a group, or no other domain has a disk with room for one.
  // Errors are as for RecoverFragment.
  Task<Status> ProtectFragment(FileId file, FragmentEntry entry, TimePoint deadline);
  // Call after the last write, before the store is closed.
  void PrepareShutdown();

  // Call after a client's fragment or location record has committed, also as a delegate.
  void NoteFragment(FileId file, const FragmentKey& key);
  // Call for a group that its writer may also have stored under another id.
  void NoteResentGroup(FileId file, const ParityGroup& group);
  // Call before appending a client's `update`. `holders` are the servers to which it sends the
  // marks.
  void NoteMarks(const UpdateFile& update, const std::vector<Dependency>& holders);
  // Call after a truncate has committed.
  void NoteTruncate(FileId file);
  // Call for each client read or write flow. Background work yields to them.
  void NoteForegroundRequest();
  // Call when an append or a read for a client starts, and when it ends.
  void BeginForegroundIo();
  void EndForegroundIo();

  RedundancyStatistics GetStatistics() const;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace stripeflow
