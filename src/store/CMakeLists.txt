find_package(spdlog REQUIRED)
pkg_check_modules(ROCKSDB REQUIRED IMPORTED_TARGET rocksdb)
stripeflow_add_module(store sf_protocol spdlog::spdlog PkgConfig::ROCKSDB)
