find_package(spdlog REQUIRED)
stripeflow_add_module(meta sf_client sf_etcd sf_monitoring sf_protocol spdlog::spdlog)
