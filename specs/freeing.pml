// The reconciler, on two writes. The first has the fragments OLD and MATE, on two homes, in one
// group; the second overwrites OLD with NEW. Either client may stop at any step, and its group may
// arrive late. Passes may stop at any step too, with requests that arrive during the next pass. At
// some point the home of MATE loses its disk and scans the holders.
//
// Properties:
// - Every acknowledged byte is in a group whose members all exist, with its value or a later one.
// - The scan finds an acknowledged fragment, although a pass may be moving it to another group.
//
// weakened: FREE_BEFORE_PROTECT    A pass frees without first protecting the live fragments.
// weakened: FREE_ABOVE_FLOOR       It frees a dead fragment that no group has, above the floor.
// weakened: NO_PROVISIONAL_FLAG    It takes its own group as evidence that the writer's has arrived.
// weakened: TRUST_INCOMPLETE_GROUP It counts a group as protection although a member is freed.
// weakened: NO_PASS_FENCE          A server executes a request of an earlier pass.
// weakened: NO_RESTART_FENCE       It executes a request of a pass that saw an old incarnation.

// Sets of fragments are bit masks.
#define OLD 1
#define MATE 2
#define NEW 4

// Each group is on a holder of its own. The reconciler builds groups of one member.
#define FIRST_GROUP 0
#define SECOND_GROUP 1
#define GROUP_COUNT 5
#define GET_MEMBERS(group) \
  (group == FIRST_GROUP -> OLD | MATE : (group == SECOND_GROUP -> NEW : 1 << (group - 2)))
#define BIT(group) (1 << (group))
#define PASS_COUNT 3

byte stored;      // Fragments.
byte groups;      // A bit for each group.
byte provisional; // The groups whose member is provisional.
bool is_floor_passed;

byte acknowledged; // Fragments.
bool is_mate_lost;
byte scanned; // The holders that the home of MATE has fenced and scanned.

// Requests of the current pass, and those of earlier passes that are still in the network.
byte builds, build_flags, group_frees, fragment_frees;
byte late_group_frees, late_fragment_frees;

#define IS_COMPLETE(group) \
  ((groups & BIT(group)) && (stored & GET_MEMBERS(group)) == GET_MEMBERS(group))
#define IS_OLD_PROTECTED (IS_COMPLETE(FIRST_GROUP) || IS_COMPLETE(2))
#define IS_MATE_PROTECTED (IS_COMPLETE(FIRST_GROUP) || IS_COMPLETE(3))
#define IS_NEW_PROTECTED (IS_COMPLETE(SECOND_GROUP) || IS_COMPLETE(4))

#ifdef TRUST_INCOMPLETE_GROUP
#define IS_TRUSTED(group) true
#else
#define IS_TRUSTED(group) ((stored & GET_MEMBERS(group)) == GET_MEMBERS(group))
#endif
#ifdef NO_RESTART_FENCE
#define ACCEPTS(group) true
#else
#define ACCEPTS(group) !(scanned & BIT(group))
#endif

active proctype FirstClient() {
  stored = stored | OLD;
  stored = stored | MATE;
  do
  :: d_step { // A resend to another holder has the same members.
       !(scanned & BIT(FIRST_GROUP)) ->
       groups = groups | BIT(FIRST_GROUP);
       // The client gives up before the floor passes its versions.
       acknowledged = acknowledged | (is_floor_passed -> 0 : OLD | MATE)
     }
  :: is_floor_passed = true
  od
}

active proctype SecondClient() {
  stored = stored | NEW;
  d_step {
    groups = groups | BIT(SECOND_GROUP);
    acknowledged = acknowledged | (is_floor_passed -> 0 : NEW)
  }
}

active proctype Coordinator() {
  byte pass_count, group, listed, live, final, seen, protected, kept;
  do
  :: atomic { // OpenWindow at the home of OLD and NEW, which also ends the earlier passes.
       pass_count < PASS_COUNT && !is_mate_lost ->
       pass_count++;
       late_group_frees = late_group_frees | group_frees;
       late_fragment_frees = late_fragment_frees | fragment_frees;
       builds = 0;
       group_frees = 0;
       fragment_frees = 0;
       listed = stored & (OLD | NEW);
       final = (is_floor_passed -> OLD | MATE | NEW : 0)
     };
     atomic { !is_mate_lost -> listed = listed | (stored & MATE) };
     seen = groups & BIT(FIRST_GROUP);
     seen = seen | (groups & ~BIT(FIRST_GROUP));
     atomic { // The homes are asked about members that they had not listed. Then the plan.
       !is_mate_lost ->
       live = (listed & NEW -> listed & ~OLD : listed);
       for (group : 0 .. GROUP_COUNT - 1) {
         if
         :: seen & BIT(group) ->
            live = live | (GET_MEMBERS(group) & stored & ~listed);
#ifdef NO_PROVISIONAL_FLAG
            final = final | GET_MEMBERS(group)
#else
            final = final | (provisional & BIT(group) -> 0 : GET_MEMBERS(group))
#endif
         :: else
         fi
       };
#ifdef FREE_ABOVE_FLOOR
       final = OLD | MATE | NEW;
#endif
       for (group : 0 .. GROUP_COUNT - 1) {
         if
         :: (seen & BIT(group)) && (GET_MEMBERS(group) & live & ~protected) && IS_TRUSTED(group) ->
            seen = seen & ~BIT(group);
            protected = protected | GET_MEMBERS(group);
            kept = kept | GET_MEMBERS(group)
         :: group == FIRST_GROUP // Compaction replaces a group that is still useful.
         :: else
         fi
       };
       builds = (live & ~protected) << 2;
       build_flags = ~final << 2 & builds;
       listed = listed & ~live & final & ~kept;
       live = 0;
       final = 0;
       protected = 0;
       kept = 0;
       group = 0
     };
     if
     :: atomic {
#ifndef FREE_BEFORE_PROTECT
          builds == 0 ->
#endif
          group_frees = seen
        };
        if
        :: atomic { group_frees == 0 -> fragment_frees = listed };
        :: skip
        fi
     :: skip
     fi;
     d_step { seen = 0; listed = 0 }
  od
}

active proctype Servers() {
  byte group;
  do
  :: atomic {
       select(group : 0 .. GROUP_COUNT - 1);
       if
       :: (builds & BIT(group)) && ACCEPTS(group) ->
          builds = builds & ~BIT(group);
          groups = groups | BIT(group);
          provisional = (provisional & ~BIT(group)) | (build_flags & BIT(group))
       :: (group_frees & BIT(group)) && ACCEPTS(group) ->
          group_frees = group_frees & ~BIT(group);
          groups = groups & ~BIT(group)
#ifdef NO_PASS_FENCE
       :: late_group_frees & BIT(group) -> groups = groups & ~BIT(group)
#endif
       :: else
       fi;
       group = 0
     }
  :: d_step { fragment_frees != 0 -> stored = stored & ~fragment_frees; fragment_frees = 0 }
#ifdef NO_PASS_FENCE
  :: d_step { late_fragment_frees != 0 -> stored = stored & ~late_fragment_frees }
#endif
  od
}

active proctype LostHome() {
  bool is_found;
  atomic { stored & MATE -> is_mate_lost = true };
  d_step { scanned = BIT(3); is_found = (groups & BIT(3)) != 0 };
  d_step { scanned = scanned | BIT(FIRST_GROUP); is_found = is_found || (groups & BIT(FIRST_GROUP)) };
  assert(is_found || !(acknowledged & MATE))
}

active proctype Checker() {
  assert((!(acknowledged & OLD) || IS_OLD_PROTECTED || IS_NEW_PROTECTED) &&
         (!(acknowledged & MATE) || IS_MATE_PROTECTED) &&
         (!(acknowledged & NEW) || IS_NEW_PROTECTED))
}
