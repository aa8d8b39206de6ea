pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET libsodium)
stripeflow_add_module(net sf_base PkgConfig::SODIUM)
