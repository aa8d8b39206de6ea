stripeflow_add_module(simulator sf_base)
target_include_directories(sf_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
