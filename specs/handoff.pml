// One handed-off write of one byte, with parity, against a later direct overwrite or truncate. The
// client may stop at any step, and its messages arrive later or never. So does the data that it sent
// to the home before the handoff. The home pulls the data back, and the delegate frees its copy
// when the home permits it. The home and the delegate crash, and one disk is lost; after the
// repair, a second one is.
//
// Properties:
// - A location record points at durable data, unless the delegate's disk was lost.
// - After the acknowledgement, a proven home always has a source for the data.
// - The handed-off write never wins against a write that started after it returned.
// - Once all work has ended, neither a delegated copy nor a location record is left.
//
// weakened: LOCATION_BEFORE_FLUSH    The delegate acknowledges data that is not flushed.
// weakened: VERSION_FROM_DELEGATE    The client uses the version of the delegate's READY.
// weakened: RELEASE_ABOVE_FLOOR      The home releases any fragment that it has no record of.
// weakened: RELEASE_WHILE_PENDING    It does so without waiting for its pending appends.
// weakened: RELEASE_BEFORE_PULL_FLUSH  It releases a fragment whose pulled copy is not flushed.
// weakened: NO_DELEGATE_FENCE        The holder accepts parity that names an old delegate.
// weakened: NO_HOME_FENCE            The home accepts a location for a version of an old disk.
// weakened: LOCATION_REPLACES_DATA   A location record replaces data that the home has stored.
// weakened: NO_ORPHAN_RELEASE        The home releases only the fragments that it has stored.

mtype = { kNone, kRemote, kStored, kMissing };

// The home.
mtype entry = kNone;
mtype pending_entry = kNone; // Appended but not flushed.
byte last_version;
byte overwrite_version;
bool is_floor_passed; // The floor is above the handed-off version.
bool is_home_proven = true;
byte home_incarnation;

// The delegate.
bool is_data_pending, is_data_durable;
bool is_release_sent;
byte delegate_incarnation;

// The holder. Its fence is the current incarnation of each server.
bool is_parity_durable;

// The client and its messages. An acknowledgement carries the sender's incarnation.
byte version, version_incarnation;
bool is_direct_data_sent, is_data_sent, is_location_sent, is_parity_sent;
bool is_data_acked, is_location_acked;
byte acked_delegate_incarnation, acked_home_incarnation;

bool is_returned, is_acknowledged, is_freed; // Ghosts.
byte loss_count;
bool is_repaired = true;

#define HAS_SOURCE                                                \
  (entry == kStored || (entry != kNone && is_parity_durable) || \
   (entry == kRemote && is_data_durable))

active proctype Client() {
  d_step {
    last_version++;
#ifdef VERSION_FROM_DELEGATE
    version = 9;
#else
    version = last_version;
#endif
    version_incarnation = home_incarnation;
    is_direct_data_sent = true;
    is_data_sent = true
  };
  if
  :: is_data_acked
  :: goto timeout_expired
  fi;
  is_location_sent = true;
  if
  :: is_location_acked
  :: goto timeout_expired
  fi;
  is_parity_sent = true;
  is_acknowledged = is_parity_durable;
timeout_expired:
  is_returned = true
}

active proctype Overwrite() {
  if
  :: d_step {
       is_returned ->
       last_version++;
       overwrite_version = last_version;
       assert(overwrite_version > version)
     }
  :: skip
  fi
}

inline AcknowledgeData() {
  is_data_acked = true;
  acked_delegate_incarnation = delegate_incarnation
}

active proctype Delegate() {
  do
  :: d_step {
       is_data_sent ->
       is_data_sent = false;
       is_data_pending = true;
#ifdef LOCATION_BEFORE_FLUSH
       AcknowledgeData()
#endif
     }
  :: d_step {
       is_data_pending ->
       is_data_pending = false;
       is_data_durable = true;
       AcknowledgeData()
     }
  :: d_step {
       is_release_sent ->
       is_release_sent = false;
       is_data_durable = false
     }
  :: d_step { is_data_pending -> is_data_pending = false } // Crash.
  od
}

#if defined(RELEASE_ABOVE_FLOOR)
#define IS_ORPHAN (entry == kNone && pending_entry == kNone)
#elif defined(RELEASE_WHILE_PENDING)
#define IS_ORPHAN (entry == kNone && is_floor_passed)
#elif defined(NO_ORPHAN_RELEASE)
#define IS_ORPHAN false
#else
#define IS_ORPHAN (entry == kNone && pending_entry == kNone && is_floor_passed)
#endif
#ifdef RELEASE_BEFORE_PULL_FLUSH
#define IS_PULLED (entry == kStored || pending_entry == kStored)
#else
#define IS_PULLED (entry == kStored)
#endif
#define CAN_RELEASE (is_home_proven && (IS_ORPHAN || IS_PULLED))

#ifdef NO_HOME_FENCE
#define IS_VERSION_CURRENT true
#else
#define IS_VERSION_CURRENT (version_incarnation == home_incarnation)
#endif

active proctype Home() {
  do
  :: d_step { // A location record is refused below the floor, or after either server restarted.
       is_location_sent && pending_entry == kNone ->
       is_location_sent = false;
       if
       :: !is_floor_passed && IS_VERSION_CURRENT &&
          acked_delegate_incarnation == delegate_incarnation ->
          pending_entry = kRemote
       :: else
       fi
     }
  :: is_direct_data_sent -> is_direct_data_sent = false // It never arrives.
  :: d_step {
       is_direct_data_sent && pending_entry == kNone && !is_floor_passed ->
       is_direct_data_sent = false;
       pending_entry = kStored
     }
  :: d_step { // Flush.
       pending_entry != kNone ->
       if
       :: pending_entry == kRemote ->
          is_location_acked = true;
          acked_home_incarnation = home_incarnation
       :: else
       fi;
#ifdef LOCATION_REPLACES_DATA
       entry = pending_entry;
#else
       entry = (entry == kStored -> kStored : pending_entry);
#endif
       pending_entry = kNone
     }
  :: d_step { // Pull the data back, or reconstruct it.
       entry != kStored && pending_entry == kNone && HAS_SOURCE -> pending_entry = kStored
     }
  :: d_step { // The data was lost before it had parity, so it was never acknowledged.
       entry == kRemote && pending_entry == kNone && !HAS_SOURCE &&
       acked_delegate_incarnation != delegate_incarnation ->
       entry = kNone
     }
  :: d_step { // Catch-up.
       !is_home_proven ->
       is_home_proven = true;
       if
       :: is_parity_durable && entry == kNone -> entry = kMissing
       :: else
       fi
     }
  :: d_step { // The overwrite or truncate is protected. freeing.pml has the steps of this.
       overwrite_version != 0 && is_floor_passed && pending_entry == kNone && !is_freed ->
       is_freed = true;
       is_parity_durable = false;
       is_parity_sent = false;
       entry = kNone
     }
  :: d_step { is_data_durable && !is_release_sent && CAN_RELEASE -> is_release_sent = true }
  :: d_step { version != 0 && !is_floor_passed -> is_floor_passed = true }
  :: d_step { pending_entry != kNone -> pending_entry = kNone } // Crash.
  od
}

#ifdef NO_DELEGATE_FENCE
#define IS_DELEGATE_CURRENT true
#else
#define IS_DELEGATE_CURRENT (acked_delegate_incarnation == delegate_incarnation)
#endif

active proctype Holder() {
  d_step {
    is_parity_sent && acked_home_incarnation == home_incarnation && IS_DELEGATE_CURRENT ->
    is_parity_durable = true
  }
}

// A repair has finished when the home has rebuilt what the groups that exist by then list.
active proctype Disks() {
  do
  :: d_step { // The home's disk.
       is_repaired && loss_count < 2 ->
       loss_count++;
       is_repaired = false;
       home_incarnation++;
       is_home_proven = false;
       entry = kNone;
       pending_entry = kNone
     }
  :: d_step { // The delegate's disk.
       is_repaired && loss_count < 2 ->
       loss_count++;
       is_repaired = false;
       delegate_incarnation++;
       is_data_pending = false;
       is_data_durable = false
     }
  :: d_step { // The holder's disk, as the last loss.
       is_repaired && loss_count < 2 && is_parity_durable ->
       loss_count = 2;
       is_parity_durable = false
     }
  :: d_step {
       !is_repaired && is_home_proven && (entry == kStored || !is_parity_durable) ->
       is_repaired = true
     }
  od
}

active proctype Monitor() {
  d_step {
    assert(entry != kRemote || is_data_durable || delegate_incarnation > 0);
    assert(!is_acknowledged || !is_home_proven || is_freed || HAS_SOURCE)
  }
}

active proctype LeakMonitor() {
  timeout -> assert(!is_data_durable && entry != kRemote)
}
