pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
stripeflow_add_module(http sf_net PkgConfig::HTTPLIB)
