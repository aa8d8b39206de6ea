find_package(CLI11 REQUIRED)
add_executable(metadata_benchmark metadata_benchmark.cc)
set_target_properties(metadata_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                     ${PROJECT_BINARY_DIR}/tests/bin)
target_link_libraries(metadata_benchmark PRIVATE sf_config sf_meta_client CLI11::CLI11)
