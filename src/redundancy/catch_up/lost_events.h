#pragma once

#include <map>
#include <set>

#include "protocol/peer_messages.h"
#include "redundancy/repair/damage_marker.h"

namespace stripeflow {

// A restore of etcd loses file events that only some servers have applied. A scan of all files
// brings this server the truncates and tombstones of a peer, and this class does the rest.
//
// A server has *dropped* a file that is below its watermark and has no entry. That proves no
// deletion, since the watermark may come from a rolled-back etcd that never had the file. If etcd
// has the file, such a server therefore counts as one that has lost its records of it.
class LostEvents {
 public:
  LostEvents(RedundancyContext& context, DamageMarker& marker)
      : context_(context), marker_(marker), mutex_(context.loop, 1) {}

  // Call it before the scans.
  Task<Status> FindOwnDroppedFiles();
  // For the `page` of a scan that starts at `cursor`: notes the files that `peer` has dropped, and
  // sends it the truncates that it lacks.
  Task<Status> ComparePage(ServerId peer, const ScanCursor& cursor, const ScanReply& page);
  // Marks, deletes or recreates each dropped file whose other servers are all in `scanned_peers`.
  Task<Status> ResolveDroppedFiles(const std::set<ServerId>& scanned_peers, const LossMap& losses);
  // Returns the servers of the files that were recreated since the last call, for another scan.
  std::set<ServerId> TakePeersToRescan() { return std::exchange(peers_to_rescan_, {}); }

 private:
  struct DroppedFile {
    LayoutPtr layout;
    bool is_dropped_here = false;
    // The peers that have dropped the file or, with `is_dropped_here`, those that have not.
    std::set<ServerId> differing_peers;
    std::vector<DamageMark> damage_marks;  // Those of a peer.
  };

  Task<Status> CompareFile(ServerId peer, const FileListing& local, const ScanCursor& cursor,
                           const ScanReply& page);
  Task<Status> ResolveOwnFile(FileId id, const DroppedFile& file, const LossMap& losses);
  Task<Status> ResolveFileOfPeers(FileId id, const DroppedFile& file, const LossMap& losses);
  // The other servers of `layout`, without those whose disks nothing needs.
  std::vector<ServerId> ListPeers(const Layout& layout) const;

  RedundancyContext& context_;
  DamageMarker& marker_;
  std::map<FileId, DroppedFile> dropped_files_;
  std::set<ServerId> peers_to_rescan_;
  Semaphore mutex_;
};

}  // namespace stripeflow
