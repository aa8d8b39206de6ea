find_package(fmt REQUIRED)
pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
stripeflow_add_module(base fmt::fmt PkgConfig::ISAL Threads::Threads)
