// Truncates that hide nothing are dropped, as in src/protocol/file_state.cc and
// src/server/control/version_authority.cc. One home has the bytes 0 and 1. Four truncates run one
// after another, and up to three of them commit. The home applies them at any time, and may
// restart. A write takes its version at any time, and its data may arrive at any later time.
//
// Property: the truncates that the home keeps hide the same bytes as all that it has applied.
//
// weakened: IGNORE_WRITES   A truncate hides nothing if it is at least as large as the last kept one.
// weakened: IGNORE_BASE     The size of the last kept truncate does not count.
// weakened: FORGET_ON_GRANT The home forgets the ends of the writes when a truncate takes a version.
// weakened: TRUST_RESTART   A restarted home assumes that there was no write.

#define MAX_SIZE 2
#define WRITE_COUNT 1 // More writes only make fewer truncates redundant.
#define TRUNCATE_COUNT 3

byte last_version;
byte write_count;
byte write_version[WRITE_COUNT], write_end[WRITE_COUNT];
byte forgotten_version; // The ends of the writes up to it are not in memory.
byte unknown_version;   // The home knows that it may have forgotten those up to this one.

// By revision, from 1.
byte revision, applied_revision;
byte truncate_version[TRUNCATE_COUNT + 1], truncate_size[TRUNCATE_COUNT + 1];
bool hides_nothing[TRUNCATE_COUNT + 1];
byte base; // The latest applied revision without hides_nothing.

active proctype Home() {
  bool has_restarted;
  do
  :: atomic {
       write_count < WRITE_COUNT;
       last_version++;
       write_version[write_count] = last_version;
       if
       :: write_end[write_count] = 1
       :: write_end[write_count] = MAX_SIZE
       fi;
       write_count++
     }
  :: d_step {
       applied_revision < revision;
       applied_revision++;
       base = (hides_nothing[applied_revision] -> base : applied_revision)
     }
  :: d_step {
       !has_restarted;
       has_restarted = true;
       last_version++;
       forgotten_version = last_version;
#ifndef TRUST_RESTART
       unknown_version = last_version
#endif
     }
  od
}

active proctype Truncates() {
  byte attempt, size, version, index;
  bool is_redundant;
  for (attempt : 0 .. TRUNCATE_COUNT) {
    atomic {
      select (size : 0 .. MAX_SIZE);
      last_version++;
      version = last_version;
      is_redundant = base != 0 && truncate_version[base] >= unknown_version;
#ifndef IGNORE_BASE
      is_redundant = is_redundant && truncate_size[base] <= size;
#endif
#ifndef IGNORE_WRITES
      for (index : 0 .. WRITE_COUNT - 1) {
        is_redundant = is_redundant && (write_version[index] <= truncate_version[base] ||
                                      write_version[index] <= forgotten_version ||
                                      write_end[index] <= size)
      }
#endif
#ifdef FORGET_ON_GRANT
      forgotten_version = version
#endif
    };
    if
    :: d_step {
         revision < TRUNCATE_COUNT;
         revision++;
         truncate_version[revision] = version;
         truncate_size[revision] = size;
         hides_nothing[revision] = is_redundant
       }
    :: skip
    fi
  }
}

#define HIDES(event, write, offset)                                                \
  (event <= applied_revision && truncate_version[event] > write_version[write] && \
   truncate_size[event] <= offset)
#define IS_KEPT(event) (!hides_nothing[event] || event == applied_revision)
#define KEPT_HIDES(event, write, offset) (IS_KEPT(event) && HIDES(event, write, offset))
#define ANY(test, write, offset) \
  (test(1, write, offset) || test(2, write, offset) || test(3, write, offset))
#define IS_RIGHT(write, offset) \
  (offset >= write_end[write] || ANY(HIDES, write, offset) == ANY(KEPT_HIDES, write, offset))

active proctype Monitor() {
  assert(IS_RIGHT(0, 0) && IS_RIGHT(0, 1))
}
