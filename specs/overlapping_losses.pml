// One byte of a shard with parity_count=2, and four peers in other domains. The shard's server and
// each peer may fail over, return, be rebuilt or lose its disk, at any step and in any number. A
// write is described by its home or delegate, and by the holders of P and Q. An acting owner loads
// those descriptors, and a server that returns scans for them, from one peer at a time. failover.pml
// has the leases and fences, which do not depend on parity_count.
//
// Properties: a read that is answered finds the latest acknowledged write. The shard is marked as
// damaged only while three disks have lost records, and never because a disk is absent (I20).
//
// weakened: ONE_HOLDER        A write is acknowledged with P alone.
// weakened: LOAD_IGNORES_SELF A load does not count the shard's own absent disk.
// weakened: LOAD_IGNORES_LOSS A load counts absent disks, but not those that are being repaired.
// weakened: SKIP_EACH         A scan skips a peer without counting those that it has skipped.
// weakened: SKIP_IGNORES_SELF A scan skips a peer without counting the loss of its own disk.
// weakened: NO_RESCAN         Skipped peers stay skipped when a later one reports lost records.
// weakened: MARK_ABSENT       A scan marks the shard instead of waiting for an absent disk.
// weakened: EARLY_REPAIR_END  A peer's repair or rebuild ends before the shard has caught up.
// weakened: PASS_KEEPS_ONE    A pass ends a repair although only one parity exists.

#define BUDGET 2
#define ALL 15
#define Count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define First(set) ((set) & -(set))

// Sets of peers. A rebuilt peer equals one that is present and describes nothing.
byte describers = 3;  // Their disks describe the latest acknowledged write.
byte absent;
byte lossy;  // Their repairs are unfinished.

bool is_acting;
bool is_rebuilt;
bool has_loss;
bool is_on_disk = true;  // The shard's own disk describes the latest write.
bool is_cached;
bool is_damaged;

// The running load or scan. The peers are interchangeable, so it asks them in order.
byte pending;
byte skipped;
byte reported;  // As lossy, or in a load also as absent.
bool is_complete = true;

hidden byte peer;
hidden byte peers;

#define IsKnown (is_acting -> is_cached : is_on_disk)

inline StartListing(acts) {
  is_acting = acts;
  is_rebuilt = is_rebuilt && is_acting;
  pending = ALL;
  skipped = 0;
  reported = 0;
  is_cached = false;
  is_complete = false
}

// Sets `peers` to `count` present peers, starting at `peer`, or to 0 if there are too few.
inline ChooseDescribers(count) {
  peers = peer & ~absent;
  do
  :: Count(peers) < count && (ALL & ~absent & ~peers) -> peers = peers | First(ALL & ~absent & ~peers)
  :: else -> break
  od;
  peers = (Count(peers) == count -> peers : 0)
}

inline Write() {
#ifdef ONE_HOLDER
  ChooseDescribers(BUDGET - 1 + is_acting);
#else
  ChooseDescribers(BUDGET + is_acting);
#endif
  if
  :: peers != 0 -> describers = peers; is_on_disk = !is_acting; is_cached = is_acting
  :: else
  fi
}

inline LoadFromPeer() {
  pending = pending & ~peer;
  is_cached = is_cached || (describers & ~absent & peer);
#ifdef LOAD_IGNORES_LOSS
  reported = reported | (peer & absent);
#else
  reported = reported | (peer & (absent | lossy));
#endif
#ifdef LOAD_IGNORES_SELF
  is_complete = pending == 0 && Count(reported) <= BUDGET
#else
  is_complete = pending == 0 && Count(reported) + !is_rebuilt <= BUDGET
#endif
}

#if defined(SKIP_EACH)
#define CanSkip (Count(reported | peer) + has_loss <= BUDGET)
#elif defined(SKIP_IGNORES_SELF)
#define CanSkip (Count(reported | skipped | peer) <= BUDGET)
#else
#define CanSkip (Count(reported | skipped | peer) + has_loss <= BUDGET)
#endif

inline ScanPeer() {
  if
  :: (peer & absent) && CanSkip -> pending = pending & ~peer; skipped = skipped | peer
#ifdef MARK_ABSENT
  :: (peer & absent) && !CanSkip -> is_damaged = true
#endif
  :: !(peer & absent) ->
     pending = pending & ~peer;
     is_on_disk = is_on_disk || (describers & peer);
#ifndef NO_RESCAN
     if
     :: peer & lossy & ~reported -> pending = pending | skipped; skipped = 0
     :: else
     fi;
#endif
     reported = reported | (peer & lossy)
  :: else
  fi;
  is_damaged = is_damaged || Count(reported) + has_loss > BUDGET;
  assert(!is_damaged || Count(lossy) + has_loss > BUDGET);
  is_complete = pending == 0
}

inline EndRepairOfPeer() {
  describers = describers & ~(peer & absent);
  lossy = lossy & ~peer;
  absent = absent & ~peer
}

// Replaces the groups and the copy, which ends the repair or rebuild of `peer` or of the shard.
inline RunPass(ends_own_repair) {
#ifdef PASS_KEEPS_ONE
  ChooseDescribers(BUDGET - 1 + is_acting);
#else
  ChooseDescribers(BUDGET + is_acting);
#endif
  if
  :: peers != 0 ->
     describers = peers | (describers & absent);
     if
     :: ends_own_repair -> is_rebuilt = is_acting; has_loss = false
     :: else -> EndRepairOfPeer()
     fi
  :: else
  fi
}

inline CheckRead() {
  assert(is_damaged || !is_complete || IsKnown);
  skipped = (is_complete -> 0 : skipped);
  reported = (is_complete -> 0 : reported)
}

proctype Peer(byte self) {
  do
  :: d_step { !is_damaged -> absent = absent ^ self }  // It fails over or returns.
  :: d_step {  // It starts on an empty disk.
       !is_damaged -> absent = absent & ~self; lossy = lossy | self; describers = describers & ~self
     }
  :: d_step { !is_damaged -> peer = self; Write(); CheckRead() }
  :: d_step { !is_damaged && is_complete -> peer = self; RunPass(false) }
  :: d_step { !is_damaged && is_complete -> peer = self; RunPass(true) }
#ifdef EARLY_REPAIR_END
  :: d_step { !is_damaged -> peer = self; EndRepairOfPeer() }
#endif
  od
}

active proctype Shard() {
  atomic { run Peer(1); run Peer(2); run Peer(4); run Peer(8) };
  do
  :: d_step { !is_damaged -> StartListing(true) }  // A failover, or a dropped cache.
  :: d_step { !is_damaged && (is_acting || !is_complete) -> StartListing(false) }  // A return.
  :: d_step {  // The server starts on an empty disk.
       !is_damaged -> has_loss = has_loss || !is_rebuilt; is_on_disk = false; StartListing(false)
     }
  :: d_step { !is_damaged && is_acting && pending -> peer = First(pending); LoadFromPeer(); CheckRead() }
  :: d_step { !is_damaged && !is_acting && pending -> peer = First(pending); ScanPeer(); CheckRead() }
  od
}
