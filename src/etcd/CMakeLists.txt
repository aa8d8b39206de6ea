find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)
find_program(PROTOC protoc REQUIRED)
pkg_check_modules(GRPC REQUIRED IMPORTED_TARGET absl_synchronization grpc++ protobuf-lite)

set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})
add_custom_command(
  OUTPUT ${generated_directory}/etcd_kv.pb.cc ${generated_directory}/etcd_kv.pb.h
  COMMAND ${PROTOC} --cpp_out=${generated_directory} -I${CMAKE_CURRENT_SOURCE_DIR} etcd_kv.proto
  DEPENDS etcd_kv.proto)

stripeflow_add_module(etcd sf_protocol)
target_sources(sf_etcd PRIVATE ${generated_directory}/etcd_kv.pb.cc)
target_include_directories(sf_etcd SYSTEM PRIVATE ${generated_directory})
target_link_libraries(sf_etcd PRIVATE sf_http nlohmann_json::nlohmann_json OpenSSL::Crypto
                                      OpenSSL::SSL PkgConfig::GRPC spdlog::spdlog)
