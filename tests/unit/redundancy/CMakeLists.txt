stripeflow_add_test(redundancy sf_redundancy sf_store sf_simulator)
target_sources(redundancy_test PRIVATE ../store/test_records.cc)
