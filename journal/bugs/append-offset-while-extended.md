# The offset after an append was wrong while another host extended the file

**Found by:** an independent model-run check of a recorded history.

**Symptom:** `SEEK_CUR` did not follow the record after 58 of 5,626 appends.

**Cause:** An append needed the kernel's offset to equal the current size. After eight restarts it wrote at
the real size instead, and the kernel kept its old offset.

**Fix:** A restarted call may use any size that the file had since its first attempt, if no truncate came
between and the range is unwritten. That orders it before the concurrent extensions, so it needs no limit on
restarts.

**Test:** `AppendOrderTest.TheOffsetIsRightWhileAnotherHostExtendsTheFile`.
