pkg_check_modules(MICROHTTPD REQUIRED IMPORTED_TARGET libmicrohttpd)
pkg_check_modules(PROMETHEUS REQUIRED IMPORTED_TARGET prometheus-cpp-core)
stripeflow_add_module(monitoring sf_net PkgConfig::MICROHTTPD PkgConfig::PROMETHEUS)
