find_package(tomlplusplus REQUIRED)
stripeflow_add_module(config sf_net)
# Header-only use keeps the client library free of a runtime dependency on toml++.
target_include_directories(
  sf_config SYSTEM
  PRIVATE $<TARGET_PROPERTY:tomlplusplus::tomlplusplus,INTERFACE_INCLUDE_DIRECTORIES>)
target_compile_definitions(sf_config PRIVATE TOML_EXCEPTIONS=0 TOML_ENABLE_FORMATTERS=0)
