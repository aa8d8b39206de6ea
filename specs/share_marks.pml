// Which size marks a write needs when a truncate races it, as in src/client/write/write_call.cc.
// The write has three shares, which take their versions in any order. Share 2 has the last byte, and
// the same home as share 0. Servers may restart, and issue versions to the truncates of other files.
// The truncate takes a consistent cut in two rounds, as in truncate_cut.pml.
//
// Property: if the truncate spares the bytes of any share, it also spares a size mark.
//
// weakened: LAST_SHARE_ONLY     Only the share with the last byte has a mark.
// weakened: KNOWN_AFTER_START   The writer also uses the versions that it learns during the write.
// weakened: SILENT_SECOND_ROUND The second round does not raise mark_version.

#define SERVER_COUNT 2
#define LAST_SHARE 2
#define HOME(share) ((share) % SERVER_COUNT)

byte last_version[SERVER_COUNT];
byte mark_version[SERVER_COUNT];
byte last_write_version[SERVER_COUNT];
byte truncate_version[SERVER_COUNT];
byte known_version[SERVER_COUNT]; // From the client's other writes.
byte share_version[LAST_SHARE + 1];
byte share_mark_version[LAST_SHARE + 1];
byte granted_share_count, granted_server_count, validated_server_count;
bool has_write_started;

#ifdef LAST_SHARE_ONLY
#define HAS_MARK(share) (share == LAST_SHARE)
#else
#define HAS_MARK(share) (share == LAST_SHARE || share_mark_version[share] > known_version[HOME(share)])
#endif
#define KEEPS_BYTES(share) (share_version[share] > truncate_version[HOME(share)])
#define KEEPS_MARK(share) (HAS_MARK(share) && share_mark_version[share] >= truncate_version[HOME(share)])

proctype Server(byte server) {
  byte step_count;
  do
  :: d_step {
#ifdef KNOWN_AFTER_START
       true;
#else
       !has_write_started;
#endif
       known_version[server] = last_version[server]
     }
  :: atomic {
       step_count < 1;
       step_count++;
       last_version[server]++;
       mark_version[server] = last_version[server];
       if
       :: last_write_version[server] = last_version[server] // A restart.
       :: skip // A truncate of another file.
       fi
     }
  od
}

proctype Truncate(byte server) {
  d_step {
    last_version[server]++;
    truncate_version[server] = last_version[server];
    mark_version[server] = last_version[server];
    granted_server_count++
  };
  d_step {
    granted_server_count == SERVER_COUNT && last_write_version[server] <= truncate_version[server];
#ifndef SILENT_SECOND_ROUND
    last_version[server]++;
    mark_version[server] = last_version[server];
#endif
    validated_server_count++
  }
}

proctype Share(byte share) {
  has_write_started = true;
  d_step {
    last_version[HOME(share)]++;
    last_write_version[HOME(share)] = last_version[HOME(share)];
    share_version[share] = last_version[HOME(share)];
    share_mark_version[share] = mark_version[HOME(share)];
    granted_share_count++
  }
}

init {
  atomic {
    run Server(0);
    run Server(1);
    run Truncate(0);
    run Truncate(1);
    run Share(0);
    run Share(1);
    run Share(2)
  };
  granted_share_count == LAST_SHARE + 1 && validated_server_count == SERVER_COUNT;
  assert(!(KEEPS_BYTES(0) || KEEPS_BYTES(1) || KEEPS_BYTES(2)) ||
         KEEPS_MARK(0) || KEEPS_MARK(1) || KEEPS_MARK(2))
}
