find_package(spdlog REQUIRED)
pkg_check_modules(FUSE REQUIRED IMPORTED_TARGET fuse3>=3.10)
stripeflow_add_module(fuse sf_api sf_client sf_meta_client sf_mount_protocol sf_net spdlog::spdlog
                      PkgConfig::FUSE)
target_compile_definitions(sf_fuse PUBLIC FUSE_USE_VERSION=35)
