find_package(CLI11 REQUIRED)
add_executable(store_benchmark store_benchmark.cc)
set_target_properties(store_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                 ${PROJECT_BINARY_DIR}/tests/bin)
target_link_libraries(store_benchmark PRIVATE sf_store CLI11::CLI11)
