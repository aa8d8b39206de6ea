// A server forgets tombstones: a file below its watermark that has no index entry counts as deleted.
// One file is created with an id from a block that may be old, written at any time, and deleted. The
// event log may drop the deletion before the server has read it.
//
// Properties: the server never takes the file for deleted while it exists. Once the server has read
// the event log past the deletion, it takes the file for deleted, and accepts no write.
//
// weakened: NO_ID_FENCE        A create may use an id from a block that precedes the floor.
// weakened: NO_EMPTY_ENTRIES   The watermark passes a live file that has no record on this server.
// weakened: WRITE_BELOW_MARK   A write creates an entry below the watermark.
// weakened: IGNORE_HORIZON     The server does not compare its files after events were dropped.
// weakened: COMPARE_FIRST      It compares them before it raises the watermark.

mtype = { NOT_CREATED, LIVE, DELETED, NO_ENTRY, ENTRY, TOMBSTONE };

// The metadata service.
mtype file = NOT_CREATED;
bool is_id_reserved, is_id_below_floor, has_event, is_past_horizon;

// The server.
mtype entry = NO_ENTRY;
bool is_below_watermark, has_read_past_deletion, is_collecting;

#define SEEMS_DELETED (entry == TOMBSTONE || (entry == NO_ENTRY && is_below_watermark))

#if defined(NO_ID_FENCE)
#define CAN_CREATE true
#else
#define CAN_CREATE (!is_id_below_floor)
#endif

#if defined(WRITE_BELOW_MARK)
#define ACCEPTS_WRITE (entry != TOMBSTONE)
#else
#define ACCEPTS_WRITE (!SEEMS_DELETED)
#endif

inline remove_if_unlisted(is_enabled) {
  atomic { if :: is_enabled && is_covered && !is_listed && entry == ENTRY -> entry = TOMBSTONE :: else fi }
}

// Takes a floor, lists the live files below it, and raises the watermark to it.
inline collect(removes_unlisted) {
  atomic { !is_collecting -> is_collecting = true };
  atomic { is_id_below_floor = is_id_reserved; is_covered = is_id_below_floor };
  is_listed = is_covered && file == LIVE;
#if !defined(NO_EMPTY_ENTRIES)
  atomic { if :: is_listed && !SEEMS_DELETED -> entry = ENTRY :: else fi };
#endif
#if defined(COMPARE_FIRST)
  remove_if_unlisted(removes_unlisted);
  is_below_watermark = is_below_watermark || is_covered;
#else
  is_below_watermark = is_below_watermark || is_covered;
  remove_if_unlisted(removes_unlisted);
#endif
  is_collecting = false
}

active proctype Namespace() {
  is_id_reserved = true;
  atomic { CAN_CREATE -> file = LIVE };
  atomic { file = DELETED; has_event = true };
  atomic { is_past_horizon = true; has_event = false }
}

active proctype Writer() {
  do
  :: atomic { file != NOT_CREATED && ACCEPTS_WRITE -> assert(!has_read_past_deletion); entry = ENTRY }
  :: atomic { entry == TOMBSTONE && is_below_watermark -> entry = NO_ENTRY }  // The sweep.
  od
}

active proctype Collector() {
  bool is_covered, is_listed;
  do
  :: collect(false)
  od
}

active proctype EventApplier() {
  bool is_covered, is_listed;
  if
  :: has_event -> atomic { if :: !SEEMS_DELETED -> entry = TOMBSTONE :: else fi }
  :: is_past_horizon ->
#if defined(IGNORE_HORIZON)
     collect(false)
#else
     collect(true)
#endif
  fi;
  has_read_past_deletion = true
}

active proctype Monitor() {
  if
  :: atomic { file == LIVE && SEEMS_DELETED -> assert(false) }
  :: atomic { has_read_past_deletion && !SEEMS_DELETED -> assert(false) }
  fi
}
