// Passes over groups with two rows, P and Q. A writer sends the rows of OLD and MATE in any order,
// and may stop between them. OLD is overwritten at any step. Each pass lists the two holders of a
// group at different times, may add the fragment OTHER to its new group, and may stop at any step.
//
// Property (I14): a live, acknowledged fragment has a P and a Q with the same members, which all
// exist.
//
// weakened: ACK_AFTER_ONE_ROW   The write is acknowledged after its first row.
// weakened: ONE_ROW_PROTECTS    A pass keeps a lone row in place of a whole group.
// weakened: UNMATCHED_ROWS      It counts the P of one group and the Q of another as a whole group.
// weakened: FREE_AFTER_ONE_ROW  It frees the old rows once the first new one is stored.
// weakened: FREE_MEMBER_FIRST   It frees the dead member before it has built the new group.

// Sets of fragments and of rows are bit masks.
#define OLD 1
#define MATE 2
#define OTHER 4
#define P 1
#define Q 2

// Group 0 is the writer's, and each pass may build one more.
#define GROUP_COUNT 4

byte stored = OLD | MATE | OTHER;
byte live = OLD | MATE;
byte members[GROUP_COUNT];
byte rows[GROUP_COUNT];
bool is_acknowledged;

active proctype Writer() {
  members[0] = OLD | MATE;
  if
  :: rows[0] = rows[0] | P;
#ifdef ACK_AFTER_ONE_ROW
     is_acknowledged = true;
#endif
     rows[0] = rows[0] | Q
  :: rows[0] = rows[0] | Q;
     rows[0] = rows[0] | P
  fi;
  is_acknowledged = true
}

active proctype Overwriter() { live = MATE }

active proctype Passes() {
  byte next, group, needed, kept, seen[GROUP_COUNT];
  bool is_final;
  for (next : 1 .. GROUP_COUNT - 1) {
    needed = live;
    d_step { for (group : 0 .. next - 1) { seen[group] = rows[group] & P } };
    d_step { for (group : 0 .. next - 1) { seen[group] = seen[group] | (rows[group] & Q) } };
    atomic { // The plan. One row of the writer's group already names all its members.
      is_final = is_final || seen[0] != 0;
      kept = 0;
      for (group : 0 .. next - 1) {
        if
#if defined(ONE_ROW_PROTECTS)
        :: kept == 0 && seen[group] != 0 && (members[group] & ~stored) == 0 -> kept = 1 << group
#else
        :: kept == 0 && seen[group] == (P | Q) && (members[group] & ~stored) == 0 ->
           kept = 1 << group
#endif
#ifdef UNMATCHED_ROWS
        :: kept == 0 && group > 1 && seen[group] == P && seen[group - 1] == Q ->
           kept = 3 << (group - 1)
#endif
        :: skip // A compaction replaces a whole group too.
        fi
      }
    };
    if
    :: kept == 0 ->
       if
       :: members[next] = needed
       :: members[next] = needed | OTHER
       fi;
#ifdef FREE_MEMBER_FIRST
       if
       :: is_final && needed == MATE -> stored = stored & ~OLD
       :: else
       fi;
#endif
       if
       :: rows[next] = P
       :: rows[next] = Q
       fi;
       if
       :: rows[next] = P | Q
#ifdef FREE_AFTER_ONE_ROW
       :: skip
#endif
       :: goto stop
       fi
    :: else
    fi;
    for (group : 0 .. next - 1) {
      do
      :: d_step {
           !(kept & (1 << group)) && (seen[group] & P) ->
           rows[group] = rows[group] & ~P;
           seen[group] = seen[group] & ~P
         }
      :: d_step {
           !(kept & (1 << group)) && (seen[group] & Q) ->
           rows[group] = rows[group] & ~Q;
           seen[group] = seen[group] & ~Q
         }
      :: (kept & (1 << group)) || seen[group] == 0 -> break
      :: goto stop
      od
    };
    if
    :: is_final && needed == MATE && kept == 0 -> stored = stored & ~OLD
    :: else
    fi;
stop:
    skip;
    d_step {
      for (group : 0 .. GROUP_COUNT - 1) { seen[group] = 0 };
      needed = 0;
      kept = 0
    }
  }
}

active proctype Checker() {
  byte first, second, protected;
  d_step {
    for (first : 0 .. GROUP_COUNT - 1) {
      for (second : 0 .. GROUP_COUNT - 1) {
        if
        :: (rows[first] & P) && (rows[second] & Q) && members[first] == members[second] &&
           (members[first] & ~stored) == 0 -> protected = protected | members[first]
        :: else
        fi
      }
    };
    assert(!is_acknowledged || (live & ~protected) == 0)
  }
}
