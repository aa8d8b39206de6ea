pkg_check_modules(PROMETHEUS REQUIRED IMPORTED_TARGET prometheus-cpp-core)
stripeflow_add_module(monitoring sf_http PkgConfig::PROMETHEUS)
