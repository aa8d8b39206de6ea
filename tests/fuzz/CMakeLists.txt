# libFuzzer needs clang and an instrumented build, which run_fuzzers.sh makes. Other builds only
# compile the fuzzers.
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cc)
add_custom_target(fuzzers)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  if(STRIPEFLOW_SANITIZE MATCHES fuzzer-no-link)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzzers)
  else()
    add_library(${name} OBJECT ${source})
  endif()
  target_link_libraries(${name} PRIVATE sf_simulation)
  add_dependencies(fuzzers ${name})
endforeach()

if(NOT STRIPEFLOW_SANITIZE)
  add_test(NAME Fuzz.ShortRun COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_fuzzers.sh
                                      ${PROJECT_BINARY_DIR}/fuzz 20)
  # The cost makes CTest start this test, the longest, first.
  set_tests_properties(Fuzz.ShortRun PROPERTIES LABELS fuzz TIMEOUT 3600 PROCESSORS 4 COST 1000)
endif()
