# Shows that the random runs find real bugs. Each runner here links a copy of a source file in
# which `original` is replaced by `replacement`, and must report a violation. The tests run the
# seeds that Simulation.RandomSeeds starts with, which pass without the bug.
function(stripeflow_add_changed_source name source original replacement)
  set(source_path ${PROJECT_SOURCE_DIR}/src/${source})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source_path})
  file(READ ${source_path} text)
  string(REPLACE "${original}" "${replacement}" changed_text "${text}")
  if(changed_text STREQUAL text)
    message(WARNING "Seeded bug ${name}: src/${source} no longer contains `${original}`")
  endif()
  set(copy_path ${CMAKE_CURRENT_BINARY_DIR}/seeded_bugs/${name}/${source})
  file(CONFIGURE OUTPUT ${copy_path} CONTENT "@changed_text@" @ONLY)
  target_sources(simulate_${name} PRIVATE ${copy_path})
endfunction()

function(stripeflow_add_seeded_bug name source original replacement)
  stripeflow_add_simulation_runner(simulate_${name})
  stripeflow_add_changed_source(${name} ${source} "${original}" "${replacement}")
  target_compile_options(simulate_${name} PRIVATE -w)
  set_target_properties(simulate_${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
  add_test(NAME SeededBug.${name} COMMAND simulate_${name} --seeds 5000 --jobs 2 --max-failures 1)
  set_tests_properties(SeededBug.${name} PROPERTIES LABELS simulation TIMEOUT 3600 PROCESSORS 2 COST 500
                       PASS_REGULAR_EXPRESSION "seed [0-9]+ " FAIL_REGULAR_EXPRESSION "crash: ")
endfunction()

stripeflow_add_seeded_bug(ack_before_flush store/log/log_writer.cc
  "device_.Flush(0s,"
  "device_.Flush(50ms, [](const Status&) {});
   [this](auto on_done) { loop_.Defer([on_done] { on_done(Status()); }); }(")

# Most commits are a single write that carries its flush.
stripeflow_add_seeded_bug(flush_before_write store/io/log_device.cc
  "MakeChain(std::move(write), std::move(flush))"
  "MakeChain(DiskOperation{DiskFlush(), [](Status) {}}, std::move(write),
             DiskOperation{DiskWrite(), std::move(flush.on_done)})")

stripeflow_add_seeded_bug(new_version_on_retry client/write/write_slice.cc
  "if (grant) return;"
  "if (grant) { for (auto& f : fragments) f.member.fragment.version = new_grant.version; return; }")

stripeflow_add_seeded_bug(size_mark_before_data client/write/write_call.cc
  "TaskGroup steps(call_.loop());"
  "TaskGroup steps(call_.loop());
   if (writes_mark_) tasks_.Spawn(WriteSizeMark(call_, {mark_.home, MakeStamp(1, 0), mark_.end}));")

stripeflow_add_seeded_bug(no_checksum base/crc32c.cc "return ~state;" "return 0;")

stripeflow_add_seeded_bug(no_fence redundancy/peers/peer_table.cc
  "fence == fences_.end()" "true")
# The fence of the commit record would otherwise refuse the same writes.
stripeflow_add_changed_source(no_fence server/membership/peer_position_table.cc
  "fenced.push_back(named);" "")

stripeflow_add_seeded_bug(read_lease_never_expires client/cache/cached_file.cc
  "send_time + kReadLeaseTerm}" "TimePoint::max()}")

stripeflow_add_seeded_bug(obsolete_without_parity redundancy/reclamation/obsolete_exchange.cc
  "reply->groups[index] != 0" "true")

stripeflow_add_seeded_bug(group_freed_with_live_member redundancy/reclamation/obsolete_groups.cc
  "group->obsolete_mask == group->GetFullMask()" "true")

stripeflow_add_seeded_bug(collector_releases_with_live_member redundancy/reclamation/obsolete_collector.cc
  "member.group.member_count" "1")
