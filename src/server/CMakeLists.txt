find_package(spdlog REQUIRED)
stripeflow_add_module(server sf_meta_client sf_monitoring sf_redundancy sf_store spdlog::spdlog)
