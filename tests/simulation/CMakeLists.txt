find_package(CLI11 REQUIRED)
find_package(spdlog REQUIRED)

file(GLOB harness_sources CONFIGURE_DEPENDS cluster/*.cc oracle/*.cc random_run/*.cc)
add_library(sf_simulation STATIC ${harness_sources})
target_link_libraries(sf_simulation PUBLIC sf_simulator sf_client sf_meta sf_meta_client sf_server
                                           sf_store spdlog::spdlog)

file(GLOB runner_sources CONFIGURE_DEPENDS runner/*.cc)
add_library(simulation_runner OBJECT ${runner_sources})
target_link_libraries(simulation_runner PUBLIC sf_simulation CLI11::CLI11)

# The remaining arguments are sources whose definitions take precedence over the libraries'.
function(stripeflow_add_simulation_runner name)
  add_executable(${name} ${ARGN})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  target_link_libraries(${name} PRIVATE simulation_runner)
endfunction()

stripeflow_add_simulation_runner(simulate)
add_executable(measure_scale scale/measure_scale.cc)
set_target_properties(measure_scale PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                               ${PROJECT_BINARY_DIR}/tests/bin)
target_link_libraries(measure_scale PRIVATE sf_simulation CLI11::CLI11)
stripeflow_add_test(simulation sf_simulation)

# Fewer than about 1,000 seeds may miss the rarest paths.
set(run_options --seeds 1000 --seeds-per-job 300 --check-coverage)
if(STRIPEFLOW_SANITIZE)
  set(run_options --seeds-per-job 40)
endif()
add_test(NAME Simulation.RandomSeeds COMMAND simulate ${run_options})
set_tests_properties(Simulation.RandomSeeds PROPERTIES LABELS simulation TIMEOUT 3600 RUN_SERIAL ON)

if(NOT STRIPEFLOW_SANITIZE)
  include(SeededBugs.cmake)
endif()
