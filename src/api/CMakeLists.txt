find_package(OpenSSL REQUIRED)
find_package(Boost 1.74 REQUIRED)
add_layer(api ftnat_admin)
target_link_libraries(ftnat_api PRIVATE Boost::headers OpenSSL::SSL)

# The program checks each request against the OpenAPI file, and serves it.
set(openapi_path ${PROJECT_SOURCE_DIR}/packaging/openapi.json)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${openapi_path})
file(READ ${openapi_path} openapi_text)
file(CONFIGURE OUTPUT openapi_text.inc CONTENT "R\"json(@openapi_text@)json\"\n" @ONLY)
target_include_directories(ftnat_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
# Boost.Beast compiles slowly, and this file does not depend on the commands.
set_source_files_properties(https_server.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
