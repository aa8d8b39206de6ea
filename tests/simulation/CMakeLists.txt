find_package(CLI11 REQUIRED)
find_package(spdlog REQUIRED)

file(GLOB harness_sources CONFIGURE_DEPENDS cluster/*.cc oracle/*.cc random_run/*.cc)
add_library(sf_simulation STATIC ${harness_sources})
target_link_libraries(sf_simulation PUBLIC sf_simulator sf_client sf_meta sf_meta_client sf_server
                                           sf_store spdlog::spdlog)

file(GLOB runner_sources CONFIGURE_DEPENDS runner/*.cc)
add_executable(simulate ${runner_sources})
set_target_properties(simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
target_link_libraries(simulate PRIVATE sf_simulation CLI11::CLI11)

stripeflow_add_test(simulation sf_simulation)
