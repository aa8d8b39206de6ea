// Which rollbacks any rule for a start could notice, with one parity and four failure domains. It
// compares two runs in which all processes restart:
// - In the plain run, nothing was written and no disk is rolled back. Some domains are absent, and
//   the others must serve without an operator (I18).
// - In the lossy run, a write or a change of names was acknowledged, and the copy that would be
//   served lacks it. The others must not serve that copy (I11).
//
// Property: the two runs differ in what etcd and the running servers have. Where they do not, every
// rule fails in one of them. So the variants are no missing safeguards, but the limits of the
// records that exist at the acknowledgement. See journal/rollback-limits.md.
//
// weakened: TWO_FURTHER_FAULTS      Two more domains are rolled back or absent, beside a write's home.
// weakened: NO_RECORD_RETURNS       The same with no domain absent, so no later scan finds a record.
// weakened: TWO_ABSENT_DOMAINS      The plain run must serve while two domains are absent.
// weakened: ETCD_ROLLED_BACK_TOO    The write waits for etcd, which is rolled back with the disks.
// weakened: WITNESS_ROLLED_BACK     A witness is rolled back with etcd, and another is absent.
// weakened: EMPTY_BESIDE_ABSENT     The plain run must serve beside an empty and an absent witness.
// weakened: SHOWN_BY_MINORITY       A lookup shows a change that only one witness has saved.

#define DOMAIN_COUNT 4

#if defined(TWO_ABSENT_DOMAINS)
#define PLAIN_ABSENT_COUNT 2
#else
#define PLAIN_ABSENT_COUNT 1
#endif

mtype = {INTACT, ROLLED_BACK, ABSENT, EMPTY};
mtype = {WRITE, WRITE_WITH_ETCD, CHANGE};

mtype operation;
bool has_record[DOMAIN_COUNT], etcd_has_record;
mtype lossy_state[DOMAIN_COUNT];
byte domain, record_count, fault_count, max_fault_count, absent_count, empty_count;
bool is_distinguishable;

// Stores records in any `count` of the first `candidate_count` domains.
inline StoreRecords(count, candidate_count) {
  record_count = 0;
  for (domain : 0 .. candidate_count - 1) {
    if
    :: has_record[domain] = true; record_count++
    :: skip
    fi
  }
  record_count >= count
}

active proctype Compare() {
  if
  :: operation = WRITE
  :: operation = WRITE_WITH_ETCD
  :: operation = CHANGE
  fi;

  max_fault_count = 1;
  if
  :: operation == CHANGE ->
     // A majority of three witnesses. etcd has lost the change.
#ifdef SHOWN_BY_MINORITY
     StoreRecords(1, 3);
#else
     StoreRecords(2, 3);
#endif
#if defined(WITNESS_ROLLED_BACK) || defined(EMPTY_BESIDE_ABSENT)
     max_fault_count = 2
#endif
  :: else ->
     // The commit record and the parity. Domain 0 is the home, and has lost the write.
     StoreRecords(3, DOMAIN_COUNT);
     lossy_state[0] = ROLLED_BACK;
#if defined(TWO_FURTHER_FAULTS) || defined(NO_RECORD_RETURNS) || defined(TWO_ABSENT_DOMAINS)
     max_fault_count = 2;
#endif
     if
     :: operation == WRITE_WITH_ETCD ->
        max_fault_count = DOMAIN_COUNT;
#ifndef ETCD_ROLLED_BACK_TOO
        etcd_has_record = true
#endif
     :: else
     fi
  fi;

  is_distinguishable = etcd_has_record;
  for (domain : 0 .. DOMAIN_COUNT - 1) {
    if
    :: lossy_state[domain] == 0 ->
       if
       :: lossy_state[domain] = INTACT
#ifndef NO_RECORD_RETURNS
       :: lossy_state[domain] = ABSENT; absent_count++; fault_count++
#endif
       :: lossy_state[domain] = EMPTY; empty_count++; fault_count++
#if !defined(TWO_ABSENT_DOMAINS) && !defined(EMPTY_BESIDE_ABSENT)
       :: lossy_state[domain] = ROLLED_BACK; fault_count++
#endif
       fi
    :: else
    fi;
    // A rolled-back disk equals the plain run's intact one.
    is_distinguishable = is_distinguishable || (lossy_state[domain] == INTACT && has_record[domain])
  }
  fault_count <= max_fault_count;

  // The plain run has the same absent and empty disks, if it must serve with those.
#ifdef EMPTY_BESIDE_ABSENT
  absent_count <= 1 && empty_count <= 1;
#else
  absent_count + empty_count <= PLAIN_ABSENT_COUNT;
#endif
  assert(is_distinguishable)
}
