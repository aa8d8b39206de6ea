find_package(CLI11 REQUIRED)
add_executable(isolation_benchmark isolation_benchmark.cc)
set_target_properties(isolation_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                     ${PROJECT_BINARY_DIR}/tests/bin)
target_link_libraries(isolation_benchmark PRIVATE sf_api CLI11::CLI11)
