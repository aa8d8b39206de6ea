# Each script shows one open bug on real processes, and is expected to fail.
if(STRIPEFLOW_SANITIZE)
  return() # Python cannot load a sanitized library.
endif()
file(GLOB scripts CONFIGURE_DEPENDS *.py)
foreach(script IN LISTS scripts)
  cmake_path(GET script STEM name)
  add_test(NAME ExpectedFailure.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/expect-failure ${script}
                                                $<TARGET_FILE:stripeflow_executable>)
  set_tests_properties(ExpectedFailure.${name} PROPERTIES LABELS known_issues TIMEOUT 900
                                                          SKIP_RETURN_CODE 77)
  set_property(TEST ExpectedFailure.${name}
               PROPERTY ENVIRONMENT WITHOUT_RING_SETUP=$<TARGET_FILE:without_ring_setup>)
  # The death of a mount in another PID namespace fails the jobs of concurrent tests.
  file(READ ${script} text)
  if(text MATCHES "--pid")
    set_tests_properties(ExpectedFailure.${name} PROPERTIES RUN_SERIAL ON)
  endif()
endforeach()
