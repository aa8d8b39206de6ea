// A write has its data at server 0, and a commit record with that log position at three of four
// servers, each a failure domain. Instead, the writer may have server 0 publish the position.
// Server 0 then restarts on its current disk or on a copy from before the write. One further server
// may be absent or lose its disk, and any may restart. Requests are delayed without bound.
//
// Property: server 0 does not serve without the data once the write is acknowledged, or once a peer
// has got a reply that depends on the data.
//
// weakened: TWO_DOMAINS             The commit record goes to two servers.
// weakened: SKIP_TWO_DOMAINS        The start does without the answers of two servers.
// weakened: COUNT_LOST_DISK         The answer of an empty disk counts.
// weakened: QUERY_WITHOUT_FENCE     A server accepts the commit record after it has answered.
// weakened: RESTART_FORGETS_FENCE   A server that restarts takes no fence from the cluster view.
// weakened: REPLY_UNPUBLISHED       A reply to a peer does not wait for the publication.
// weakened: PUBLISH_SUPERSEDED      etcd accepts a publication after the next registration.
// weakened: HIDDEN_ROLLBACKS        Other servers are rolled back too, and answer as intact ones.

#define SERVER_COUNT 4

#ifdef TWO_DOMAINS
#define COPY_COUNT 2
#else
#define COPY_COUNT 3
#endif

#ifdef SKIP_TWO_DOMAINS
#define SKIPPED_COUNT 2
#else
#define SKIPPED_COUNT 1
#endif

// Server 0.
bool has_data, has_registered, has_evidence;
byte answer_count;

// etcd.
bool is_published;

// All servers.
bool has_record[SERVER_COUNT], is_fenced[SERVER_COUNT], is_lost[SERVER_COUNT];
bool has_further_loss, is_serving;

// The writer and the peer that rely on the data.
bool has_data_ack, has_peer_reply;
byte record_ack_count;

#define IS_ACKNOWLEDGED (record_ack_count >= COPY_COUNT || (has_data_ack && is_published))

active proctype Writer() {
  d_step { !has_registered -> has_data = true; has_data_ack = true }
}

// One copy of the commit record. It may never arrive.
active [SERVER_COUNT] proctype Record() {
  byte server = _pid - 1;
  d_step {
    has_data_ack && !is_fenced[server] && record_ack_count < COPY_COUNT ->
    has_record[server] = true;
    record_ack_count++
  }
}

active proctype Publisher() {
#ifdef PUBLISH_SUPERSEDED
  d_step { has_data_ack -> is_published = true }
#else
  d_step { has_data_ack && !has_registered -> is_published = true }
#endif
}

active proctype Peer() {
#ifdef REPLY_UNPUBLISHED
  d_step { has_data && !has_registered -> has_peer_reply = true }
#else
  d_step { has_data && !has_registered && is_published -> has_peer_reply = true }
#endif
}

active proctype Faults() {
  byte server;
  do
  :: atomic {
       select(server : 1 .. 3);
       if
       :: !has_further_loss ->
          has_further_loss = true;
          is_lost[server] = true;
          has_record[server] = false
#ifdef HIDDEN_ROLLBACKS
       :: has_record[server] = false
#endif
       :: skip
       fi;
#ifdef RESTART_FORGETS_FENCE
       is_fenced[server] = false;
#else
       is_fenced[server] = has_registered;
#endif
       server = 0
     }
  od
}

inline Query(server) {
  if
  :: skip // It is absent.
  :: d_step {
#ifndef QUERY_WITHOUT_FENCE
       is_fenced[server] = true;
#endif
       has_evidence = has_evidence || has_record[server];
#ifdef COUNT_LOST_DISK
       answer_count++
#else
       answer_count = answer_count + (is_lost[server] -> 0 : 1)
#endif
     }
  fi
}

active proctype Start() {
  atomic {
    if
    :: skip
    :: has_data = false; has_record[0] = false
    fi;
    has_registered = true;
    is_fenced[0] = true;
    has_evidence = is_published
  };
  Query(1);
  Query(2);
  Query(3);
  d_step {
    answer_count >= SERVER_COUNT - 1 - SKIPPED_COUNT ->
    is_serving = has_data || !has_evidence // Otherwise the disk is stale.
  }
}

active proctype Monitor() {
  d_step { is_serving && (IS_ACKNOWLEDGED || has_peer_reply) -> assert(has_data) }
}
