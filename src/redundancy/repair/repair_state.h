#pragma once

#include <utility>
#include <vector>

#include "protocol/peer_messages.h"

namespace stripeflow {

// How far this server's PendingRepair has come, and what its disk may lack until then. CatchUp and
// DiskRepair advance it, and the other components only read it.
class RepairState {
 public:
  explicit RepairState(bool has_pending_repair)
      : phase_(has_pending_repair ? Phase::kScanning : Phase::kFinished) {}

  bool IsRepairing() const { return phase_ != Phase::kFinished; }
  // The shard had an acting owner, and the scan for what was written meanwhile is unfinished.
  bool IsScanningAfterReturn() const { return phase_ == Phase::kScanning && has_returned_; }
  // This disk is known to have lost acknowledged records, and their repair is unfinished.
  bool has_lost_records() const { return has_lost_records_; }
  // The same for these files only. See LostEvents.
  const std::vector<FileIdRange>& recreated_ids() const { return recreated_ids_; }
  // The disk has returned after a rebuild, and the scrub of the data that it has kept is
  // unfinished.
  bool has_unverified_data() const { return has_unverified_data_; }
  // A rebuild has copied data of this disk, and so has narrowed groups.
  bool has_rebuild_copies() const { return has_rebuild_copies_; }

  void NoteRebuildCopy() { has_rebuild_copies_ = true; }
  void NoteReturn() { has_returned_ = true; }
  // Returns false if the loss was already known.
  bool NoteLostRecords() { return !std::exchange(has_lost_records_, true); }
  void NoteRecreatedFile(FileId file) { recreated_ids_.push_back({file, file + 1}); }
  void NoteUnverifiedData() { has_unverified_data_ = true; }

  void FinishScan() {
    if (phase_ == Phase::kScanning) phase_ = Phase::kRepairing;
  }
  void FinishScrub() { has_unverified_data_ = false; }
  void FinishRepair() { *this = RepairState(/*has_pending_repair=*/false); }

 private:
  enum class Phase : std::uint8_t { kScanning, kRepairing, kFinished };

  Phase phase_;
  bool has_returned_ = false;
  bool has_lost_records_ = false;
  bool has_unverified_data_ = false;
  bool has_rebuild_copies_ = false;
  std::vector<FileIdRange> recreated_ids_;
};

}  // namespace stripeflow
