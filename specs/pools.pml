// A server that restarts asks only the servers of linked pools. Two servers start in one pool,
// which a service splits. Another step then removes the link if a scan finds no file on both.
// Meanwhile such a file is created and deleted, the home stores a log position on its peer, and
// heartbeats are delayed without bound.
//
// Property: whenever the home registers, the pools are linked if a file uses both servers, or if
// the peer has a position that etcd lacks.
//
// weakened: SPLIT_WITHOUT_LINK       The halves of a pool start without a link.
// weakened: CREATE_WITHOUT_LINK      A create does not link the pools of its file.
// weakened: IGNORE_CREATES_IN_SCAN   The link is removed although a wide file was created since.
// weakened: CREATE_WITH_OLD_VIEW     A create commits after the view has changed.
// weakened: UNLINK_BEFORE_HEARTBEAT  It is removed before the home has published the split.
// weakened: FOREIGN_POSITION_PEER    The home stores positions in any linked pool.

// etcd.
bool is_split, is_linked = true, has_file;
byte view_revision, wide_file_revision, published_position;
bool is_split_published;

// The home, its heartbeat in transit, and the peer.
byte position, heartbeat_position, peer_position;
bool knows_split, knows_link = true, is_heartbeat_sent, heartbeat_knows_split;

#ifdef FOREIGN_POSITION_PEER
#define MAY_USE_PEER knows_link
#else
#define MAY_USE_PEER (!knows_split)
#endif

active proctype Updater() {
  byte seen_revision;
  bool is_needed;
  d_step {
    is_split = true;
#ifdef SPLIT_WITHOUT_LINK
    is_linked = false;
#endif
    view_revision++
  };
  do
  :: d_step {
#ifndef UNLINK_BEFORE_HEARTBEAT
       is_split_published &&
#endif
       is_linked -> seen_revision = wide_file_revision
     };
     is_needed = has_file;
     d_step {
#ifndef IGNORE_CREATES_IN_SCAN
       is_needed = is_needed || seen_revision != wide_file_revision;
#endif
       if
       :: !is_needed -> is_linked = false; view_revision++
       :: else
       fi
     }
  od
}

active proctype Creator() {
  byte count, seen_revision;
  bool saw_split, saw_link;
  do
  :: d_step {
       count < 3 && !has_file ->
       count++; seen_revision = view_revision; saw_split = is_split; saw_link = is_linked
     };
     d_step {
#ifdef CREATE_WITH_OLD_VIEW
       seen_revision = view_revision;
#endif
       if
       :: seen_revision == view_revision ->
          has_file = true;
          wide_file_revision = wide_file_revision + saw_split;
#ifndef CREATE_WITHOUT_LINK
          if
          :: !saw_link -> is_linked = true; view_revision++
          :: else
          fi
#endif
       :: else
       fi
     }
  :: d_step { has_file -> has_file = false }
  od
}

active proctype Home() {
  do
  :: d_step { position < 2 -> position++ }
  :: d_step { MAY_USE_PEER -> peer_position = position }
  :: d_step {
       !is_heartbeat_sent ->
       is_heartbeat_sent = true; heartbeat_position = position; heartbeat_knows_split = knows_split
     }
  :: d_step {
       is_heartbeat_sent ->
       is_heartbeat_sent = false;
       published_position = heartbeat_position; is_split_published = heartbeat_knows_split;
       knows_split = is_split; knows_link = is_linked
     }
  od
}

active proctype Registration() {
  assert(is_linked || (!has_file && peer_position <= published_position))
}
