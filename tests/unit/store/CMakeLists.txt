stripeflow_add_test(store sf_store sf_simulator sf_test_support)
target_compile_definitions(store_test PRIVATE SAMPLE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/sample")

add_executable(generate_sample_store sample/generate_sample_store.cc sample_store.cc
                                     test_records.cc)
set_target_properties(generate_sample_store PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                       ${PROJECT_BINARY_DIR}/tests/bin)
target_include_directories(generate_sample_store PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(generate_sample_store PRIVATE sf_store)
