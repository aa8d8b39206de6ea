stripeflow_add_test(store sf_store sf_simulator)
target_compile_definitions(store_test PRIVATE
  SAMPLE_STORE_ARCHIVE="${CMAKE_CURRENT_SOURCE_DIR}/sample/store_v1.tar.gz")
