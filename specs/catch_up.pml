// One write with parity: its fragment at the home, and its parity at a holder. Either server
// crashes, or restarts on an empty disk or on an earlier copy of its disk. The other server loses
// its disk only after the repair, except that a disk may be emptied while the other is known to be
// stale.
//
// Property: once the write is acknowledged, a proven home has the data or can reconstruct it. After
// a double loss it may instead know that the data is lost. It never sees a hole.
//
// weakened: NO_FENCE               The holder accepts parity that names an old incarnation.
// weakened: FENCE_NOT_RELOADED     A holder that restarts forgets its fence.
// weakened: SCAN_IGNORES_PENDING   The holder answers a scan before its pending appends commit.
// weakened: PARITY_BEFORE_ACK      The client sends parity before the home has acknowledged.
// weakened: SKIP_ANY_DOWN_PEER     The scan skips a peer that went down after the last heartbeat.
// weakened: POSITION_NOT_KEPT      A crash during the repair restarts it from the new position.
// weakened: TRUST_STALE_POSITION   A stale disk is scanned only from its own position.
// weakened: TRUST_UNCLEAN_DISK     A disk at or past the published position is not caught up.
// weakened: PROTECT_ONLY_IF_STALE  Parity is replaced only after a disk was found to be stale.
// weakened: NO_DAMAGE_MARK         The scan ignores that the peer has lost records too.

#define HOME 0
#define HOLDER 1
#define NO_SERVER 2
#define MAX_FAULT_COUNT 4

mtype = { kNone, kStored, kMissing };

typedef Disk {
  byte position;       // At the holder: where the home acknowledged the member.
  mtype entry = kNone; // At the holder: kStored if it has the parity.
  bool is_damaged;
}
Disk disks[2];
Disk copy;
byte copied_server = NO_SERVER;

// The metadata service.
byte incarnation; // Of the home.
byte published_position;
bool was_holder_down; // At the home's last heartbeat, and it has had no lease since.
bool needs_repair[2], is_stale[2];
byte repair_position;

// Memory.
bool is_up[2] = true;
bool is_holder_scanned = true;
byte fence;
bool is_parity_pending;
byte pending_position;

// The client.
bool is_data_acked, is_acknowledged;
byte acked_incarnation, acked_position;

// Ghosts.
byte fault_count;
bool is_lost[2];  // The server has lost records that are not repaired yet.
bool is_empty[2]; // Until its next registration.
bool is_double_loss;

#define IS_PROVEN (is_up[HOME] && is_holder_scanned)
#define IS_SCANNING (is_up[HOME] && is_up[HOLDER] && !is_holder_scanned)
#define HAS_PARITY (disks[HOLDER].entry == kStored)

#ifdef SCAN_IGNORES_PENDING
#define CAN_ANSWER_SCAN true
#else
#define CAN_ANSWER_SCAN !is_parity_pending
#endif

#ifdef PROTECT_ONLY_IF_STALE
#define REPLACES_PARITY(server) is_stale[server]
#else
#define REPLACES_PARITY(server) true
#endif

inline CopyDisk(target, source) {
  target.position = source.position;
  target.entry = source.entry;
  target.is_damaged = source.is_damaged
}

inline StoreParity(member_position) {
  disks[HOLDER].entry = kStored;
  if
  :: member_position > disks[HOLDER].position -> disks[HOLDER].position = member_position
  :: else
  fi
}

inline Register(server) {
  is_up[server] = true;
  is_stale[server] = is_stale[server] || is_empty[server];
  is_empty[server] = false
}

inline Crash(server) {
  fault_count++;
  is_up[server] = false;
  is_parity_pending = is_parity_pending && server != HOLDER
}

active proctype Client() {
  do
  :: d_step {
       is_up[HOME] && !is_data_acked ->
       disks[HOME].position++;
       disks[HOME].entry = kStored;
       is_data_acked = true;
       acked_incarnation = incarnation;
       acked_position = disks[HOME].position
     }
  :: d_step {
       is_up[HOLDER] && !is_acknowledged ->
       if
#ifndef PARITY_BEFORE_ACK
       :: !is_data_acked
#endif
#ifndef NO_FENCE
       :: is_data_acked && acked_incarnation < fence -> is_data_acked = false
#endif
       :: else -> is_parity_pending = true; pending_position = acked_position
       fi
     }
  od
}

active proctype Holder() {
  do
  :: d_step {
       is_parity_pending ->
       is_parity_pending = false;
       StoreParity(pending_position);
       is_acknowledged = is_data_acked
     }
  :: d_step { IS_SCANNING && fence < incarnation -> fence = incarnation }
  :: d_step {
       IS_SCANNING && fence == incarnation && CAN_ANSWER_SCAN ->
       if
       :: HAS_PARITY && disks[HOLDER].position > repair_position && disks[HOME].entry == kNone ->
          disks[HOME].entry = kMissing
       :: else
       fi;
#ifndef NO_DAMAGE_MARK
       disks[HOME].is_damaged = disks[HOME].is_damaged || (is_stale[HOME] && is_stale[HOLDER]);
#endif
       is_holder_scanned = true
     }
  :: d_step {
       !is_up[HOLDER] ->
       Register(HOLDER);
       needs_repair[HOLDER] = true;
       was_holder_down = false;
#ifdef FENCE_NOT_RELOADED
       fence = 0
#else
       fence = incarnation
#endif
     }
  od
}

active proctype Home() {
  do
  :: d_step { // A heartbeat.
       is_up[HOME] ->
       published_position = disks[HOME].position;
       was_holder_down = !is_up[HOLDER]
     }
  :: d_step { // Registration, and the first batch of the new incarnation.
       !is_up[HOME] ->
       Register(HOME);
       incarnation++;
       is_stale[HOME] = is_stale[HOME] || disks[HOME].position < published_position;
#if defined(SKIP_ANY_DOWN_PEER)
       is_holder_scanned = !is_stale[HOME] && !needs_repair[HOME] && !is_up[HOLDER];
#elif defined(TRUST_UNCLEAN_DISK)
       is_holder_scanned = !is_stale[HOME] && !needs_repair[HOME];
#else
       is_holder_scanned = !is_stale[HOME] && !needs_repair[HOME] && was_holder_down;
#endif
       if
#ifndef TRUST_STALE_POSITION
       :: is_stale[HOME] -> repair_position = 0
#endif
#ifndef POSITION_NOT_KEPT
       :: needs_repair[HOME] && repair_position < disks[HOME].position
#endif
       :: else -> repair_position = disks[HOME].position
       fi;
       needs_repair[HOME] = true;
       disks[HOME].position = 8 * incarnation
     }
  :: d_step { // The rebuild.
       IS_PROVEN && disks[HOME].entry == kMissing && is_up[HOLDER] && HAS_PARITY ->
       disks[HOME].entry = kStored;
       disks[HOME].position++
     }
  od
}

// A pass needs both servers up and proven. The model `freeing` has its steps.
active [2] proctype Repair() {
  byte server = _pid % 2;
  do
  :: d_step {
       needs_repair[server] && is_up[HOLDER] && IS_PROVEN &&
       (disks[HOME].entry != kMissing || !HAS_PARITY) ->
       if
       :: disks[HOME].entry == kStored && !HAS_PARITY && REPLACES_PARITY(server) ->
          StoreParity(disks[HOME].position)
       :: else
       fi;
       published_position = (server == HOME -> disks[HOME].position : published_position);
       needs_repair[server] = false;
       is_stale[server] = false;
       is_lost[server] = false
     }
  od
}

active [2] proctype Faults() {
  byte server = _pid % 2;
  Disk empty_disk;
  do
  :: d_step { copied_server == NO_SERVER -> copied_server = server; CopyDisk(copy, disks[server]) }
  :: d_step { fault_count < MAX_FAULT_COUNT && is_up[server] -> Crash(server) }
  :: d_step {
       fault_count < MAX_FAULT_COUNT && copied_server == server && !is_lost[1 - server] &&
       !is_double_loss ->
       Crash(server);
       is_lost[server] = true;
       CopyDisk(disks[server], copy)
     }
  :: d_step {
       fault_count < MAX_FAULT_COUNT && !is_double_loss &&
       (!is_lost[1 - server] || is_stale[1 - server] || is_empty[1 - server]) ->
       Crash(server);
       is_double_loss = is_lost[1 - server];
       is_lost[server] = true;
       is_empty[server] = true;
       CopyDisk(disks[server], empty_disk)
     }
  od
}

active proctype Reader() {
  atomic {
    is_acknowledged && IS_PROVEN ->
    assert(disks[HOME].entry == kStored ||
           (disks[HOME].entry == kMissing && (HAS_PARITY || is_double_loss)) ||
           (disks[HOME].is_damaged && is_double_loss))
  }
}
