cmake_minimum_required(VERSION 3.25)
project(medoid LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 17)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)

find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module Development.SABIModule)
find_package(nanobind CONFIG REQUIRED)
find_package(Threads REQUIRED)

set(native src/medoid/kernels/_native)
# What depends on Python's version is in the nanobind-backend package, so one wheel serves 3.11 and later.
nanobind_add_module(_loops NOMINSIZE BACKEND_MODULE nanobind_backend ${native}/module.cpp)
target_link_libraries(_loops PRIVATE Threads::Threads)

# Every other source is compiled once for each instruction set, which simd.h switches on by pragma.
# No compiler flag names a CPU, so one wheel runs everywhere.
file(GLOB loops CONFIGURE_DEPENDS ${native}/*.cpp)
list(FILTER loops EXCLUDE REGEX "/module\\.cpp$")
set(instruction_sets PORTABLE)
if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64")
  list(APPEND instruction_sets AVX2 VNNI)
  target_compile_definitions(_loops PRIVATE MEDOID_X86)
endif()
foreach(set IN LISTS instruction_sets)
  add_library(loops_${set} OBJECT ${loops})
  target_compile_definitions(loops_${set} PRIVATE MEDOID_${set} $<TARGET_PROPERTY:_loops,COMPILE_DEFINITIONS>)
  target_include_directories(loops_${set} PRIVATE $<TARGET_PROPERTY:_loops,INCLUDE_DIRECTORIES>)
  # A fused multiply-add rounds once instead of twice, and would change the bytes between CPUs.
  target_compile_options(loops_${set} PRIVATE -O3 -ffp-contract=off -fno-math-errno -fno-trapping-math
                                              -fno-strict-aliasing)
  target_link_libraries(_loops PRIVATE loops_${set})
endforeach()

install(TARGETS _loops LIBRARY DESTINATION medoid/kernels/_native)
