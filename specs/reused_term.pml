// etcd has a current history, and old members that can start another from any earlier state. Their
// leader may get the term that the current history has reached. A service that is confirmed answers
// lookups. The confirmation succeeds only in a history with the acknowledged change, which another
// service has made (witness_set.pml).
//
// Property: the service never answers from a history that lacks the acknowledged change.
//
// weakened: NO_MARKER   The service notices another history only by its term.

#define MAX_TERM 3

typedef History {
  byte term;
  byte marker;  // The number of the service's last write of its marker.
  bool has_change
};

History current, snapshot;
bool is_acknowledged, is_rolled_back;

// The service.
byte term, marker, marker_count;
bool is_confirmed;

#ifdef NO_MARKER
#define IS_SAME_HISTORY (current.term == term)
#else
#define IS_SAME_HISTORY (current.term == term && current.marker >= marker)
#endif

inline CopyHistory(target, source) {
  target.term = source.term;
  target.marker = source.marker;
  target.has_change = source.has_change
}

active proctype Etcd() {
  do
  :: d_step { current.term < MAX_TERM -> current.term++ }
  :: d_step { !is_rolled_back -> CopyHistory(snapshot, current) }
  :: d_step { !is_rolled_back -> current.has_change = true; is_acknowledged = true }
  :: d_step {
       !is_rolled_back && snapshot.term < MAX_TERM ->
       is_rolled_back = true;
       CopyHistory(current, snapshot);
       current.term++
     }
  od
}

active proctype Service() {
  do
  :: d_step { !IS_SAME_HISTORY -> term = current.term; marker = 0; is_confirmed = false }
  :: d_step {
       IS_SAME_HISTORY && marker == 0 ->
       marker_count++;
       marker = marker_count;
       current.marker = marker
     }
  :: d_step {
       IS_SAME_HISTORY && marker != 0 && current.has_change == is_acknowledged ->
       is_confirmed = true
     }
  :: d_step { IS_SAME_HISTORY && is_confirmed -> assert(current.has_change == is_acknowledged) }
  od
}
