find_package(spdlog REQUIRED)
pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(PROMETHEUS REQUIRED IMPORTED_TARGET prometheus-cpp-core)
stripeflow_add_module(server sf_meta_client sf_redundancy sf_store spdlog::spdlog
                      PkgConfig::HTTPLIB PkgConfig::PROMETHEUS)
