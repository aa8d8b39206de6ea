// A rebalance replaces a file by its copy, in two rounds, beside a mount that starts at any time and
// opens and closes that file. Any process may pause between any two steps.
//
// Property: the mount never has a descriptor of a replaced file.
//
// weakened: NO_ANSWER_WAIT     The rebalance does not wait for the answer of a registered mount.
// weakened: OPEN_UNREGISTERED  The mount opens files before it is registered.
// weakened: SCAN_BEFORE_TABLE  The mount lists its open files before later opens know of the claim.
// weakened: NO_KEEP            An open of a claimed file does not withdraw it from the claim.
// weakened: TRUST_OLD_LOOKUP   An open trusts a lookup that began before the last change of claims.
// weakened: KEEP_ANY_CLAIM     A withdrawal from one claim counts for the next.
// weakened: REPLACE_UNCLAIMED  The replacement does not check that the claim still has the file.

// In etcd.
byte claim_id;
bool is_claimed;
bool is_replaced;
bool is_registered;
byte answered_id;

// In the mount. `change_count` stands for the time of the last change.
bool has_table;
bool table_has_file;
byte table_id;
byte change_count;
bool is_open;

active proctype rebalance() {
  bool includes_file;
  do
  :: claim_id < 3 ->
    select(includes_file : 0 .. 1);
    atomic { claim_id++; is_claimed = includes_file }
#ifndef NO_ANSWER_WAIT
    !is_registered || answered_id == claim_id;
#endif
    atomic {
      if
#ifdef REPLACE_UNCLAIMED
      :: includes_file -> is_replaced = true
#else
      :: is_claimed -> is_replaced = true
#endif
      :: skip
      fi;
      assert(!(is_replaced && is_open))
    }
  od
}

active proctype poller() {
  byte reply_id;
  bool reply_has_file;
  bool reports_open;
  do
  :: atomic {
      is_registered = true;
      answered_id = table_id;
      if
      :: reports_open -> is_claimed = false
      :: else
      fi;
      reports_open = false;
      reply_id = claim_id;
      reply_has_file = is_claimed
    }
    if
    :: !has_table || reply_id != table_id ->
#ifdef SCAN_BEFORE_TABLE
      reports_open = is_open && reply_has_file;
#endif
      atomic { has_table = true; table_id = reply_id; table_has_file = reply_has_file; change_count++ }
#ifndef SCAN_BEFORE_TABLE
      reports_open = is_open && reply_has_file
#endif
    :: else
    fi
  od
}

#ifdef NO_KEEP
#define IS_CLAIMED false
#else
#define IS_CLAIMED table_has_file
#endif
#ifdef TRUST_OLD_LOOKUP
#define IS_OUTDATED false
#else
#define IS_OUTDATED (lookup_count != change_count)
#endif
#ifdef OPEN_UNREGISTERED
#define MAY_OPEN true
#else
#define MAY_OPEN has_table
#endif
#ifdef KEEP_ANY_CLAIM
#define IS_SAME_CLAIM true
#else
#define IS_SAME_CLAIM (keep_count == change_count)
#endif

// It blocks where the kernel would look the path up again, and get the copy.
active proctype opener() {
  byte lookup_count;
  byte keep_count;
  do
  :: lookup_count = change_count;
    !is_replaced;
    do
    :: atomic { MAY_OPEN && !IS_CLAIMED && !IS_OUTDATED -> is_open = true; assert(!is_replaced) }
      break
    :: MAY_OPEN && (IS_CLAIMED || IS_OUTDATED) ->
      keep_count = change_count;
      atomic { !is_replaced -> is_claimed = false }
      atomic {
        lookup_count = keep_count;
        if
        :: IS_SAME_CLAIM -> table_has_file = false
        :: else
        fi
      }
    :: atomic { !is_replaced -> lookup_count = change_count } // Another thread's lookup.
    od;
    is_open = false
  od
}
