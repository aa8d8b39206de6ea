find_package(spdlog REQUIRED)
stripeflow_add_module(redundancy sf_meta_client spdlog::spdlog)
