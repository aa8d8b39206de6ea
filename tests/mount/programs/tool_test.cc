#include "mount/programs/program_fixture.h"

namespace stripeflow::test {
namespace {

using ToolTest = ProgramFixture;

TEST_P(ToolTest, CpTarAndRsyncPreserveATree) {
  EXPECT_TRUE(IsOk(RunScript(R"sh(
    cd "$LOCAL"
    mkdir -p tree/sub/empty
    for size in 0 1 4097 47008 5000001; do head -c $size /dev/urandom > "tree/sub/file $size"; done
    truncate -s 3M tree/sparse
    ln -s "sub/file 1" tree/link
    chmod 400 "tree/sub/file 1"
    find tree -exec touch -h -d 2001-02-03 {} +
    list() { (cd "$1" && find . -printf '%p %y %m %T@ %l\n' | sort); }

    $RUN -- cp -a tree "$FIRST/cp"
    mkdir "$FIRST/tar"
    tar -C tree -c . | $RUN -- tar -C "$FIRST/tar" -xp
    $RUN -- rsync -a tree/ "$FIRST/rsync"
    $RUN -- cp -a "$FIRST/cp" "$FIRST/cp_within"
    for copy in cp tar rsync cp_within; do
      $RUN -- diff -r tree "$SECOND/$copy"
      diff <(list tree) <(list "$SECOND/$copy")
    done

    echo change >> "tree/sub/file 5000001"
    $RUN -- rsync -a --no-whole-file tree/ "$FIRST/rsync"
    diff -r tree "$SECOND/rsync"
    $RUN -- rm -rf "$FIRST"/*
    test -z "$(ls -A "$SECOND")"
  )sh")));
}

TEST_P(ToolTest, ShellRedirectionsAndExecutablesWork) {
  EXPECT_TRUE(IsOk(RunScript(R"sh(
    cd "$FIRST"
    $RUN -- bash -c '{ echo one; /bin/echo two; echo three | dd status=none; } > log; echo four >> log'
    test "$(paste -s -d, "$SECOND/log")" = one,two,three,four
    test "$($RUN -- bash -c '{ read -r first; cat; } < log' | paste -s -d,)" = two,three,four
    $RUN -- cp /bin/bash program
    seq 16 | xargs -P 8 -n 1 "$SECOND/program" -c true
  )sh")));
}

TEST_P(ToolTest, FioVerifiesWhatItWrote) {
  EXPECT_TRUE(IsOk(RunScript(R"sh(
    cd "$LOCAL"
    for engine in psync vsync posixaio libaio; do
      job="--name=$engine --ioengine=$engine --iodepth=8 --numjobs=2 --size=8m --rw=randwrite
           --bsrange=4k-512k --verify=crc32c --verify_fatal=1 --verify_state_save=0"
      test $engine = libaio && job+=" --direct=1"
      $RUN -- fio $job --directory="$FIRST"
      $RUN -- fio $job --directory="$SECOND" --verify_only
    done
  )sh")));
}

TEST_P(ToolTest, FortranRecordsAreReadBack) {
  EXPECT_TRUE(IsOk(RunScript(R"sh(
    for access in sequential stream direct; do
      $RUN -- fortran_io write $access 5 1 "$FIRST/$access"
      $RUN -- fortran_io write $access 5 2 "$FIRST/$access"
      $RUN -- fortran_io read $access 5 2 "$SECOND/$access"
      fortran_io write $access 5 2 "$LOCAL/$access"
      cmp "$LOCAL/$access" "$SECOND/$access"
    done
  )sh")));
}

INSTANTIATE_TEST_SUITE_P(Programs, ToolTest,
                         ::testing::Values(Interface::kMount, Interface::kPreload,
                                           Interface::kWriteBehind),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace stripeflow::test
