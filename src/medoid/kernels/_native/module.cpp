// The extension module: one submodule for each instruction set, all with the same functions.
#include "module.h"

#include <utility>
#if defined(MEDOID_X86) && defined(__linux__)
#include <cpuid.h>
#include <sys/syscall.h>
#include <unistd.h>
#endif

namespace {

auto& bindings() {
  static std::vector<std::pair<const char*, void (*)(nb::module_&)>> all;
  return all;
}

// Linux lends the tiles only to a process that has asked, and to those that it forks.
bool may_use_amx() {
#if defined(MEDOID_X86) && defined(__linux__)
  constexpr unsigned kTilesOfBytes = 3 << 24, kRequestPermission = 0x1023, kTileData = 18;
  static const bool may = [] {
    unsigned a, b, c, d;
    return __get_cpuid_count(7, 0, &a, &b, &c, &d) && (d & kTilesOfBytes) == kTilesOfBytes &&
           !syscall(SYS_arch_prctl, kRequestPermission, kTileData);
  }();
  return may;
#else
  return false;
#endif
}

nb::list supported() {
  nb::list names;
#ifdef MEDOID_X86
  // Every CPU with these has F16C too, which not every compiler can ask for.
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi") && __builtin_cpu_supports("fma")) {
    if (__builtin_cpu_supports("avx512vnni") && __builtin_cpu_supports("avx512bw") &&
        __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl")) {
      if (may_use_amx()) names.append("amx");
      names.append("vnni");
    }
    names.append("avx2");
  }
#endif
  names.append("portable");
  return names;
}

}  // namespace

medoid::Binding::Binding(const char* instruction_set, void (*bind)(nb::module_&)) {
  bindings().emplace_back(instruction_set, bind);
}

NB_MODULE(_loops, module) {
  module.def("supported", supported, "The instruction sets that this CPU runs, fastest first.");
  module.def("use_amx", [](bool is_wanted) { medoid::uses_amx = is_wanted && may_use_amx(); });
#ifdef MEDOID_X86
  medoid::pairs_words = __builtin_cpu_is("amd");
#endif
  module.def("pair_words", [](bool is_wanted) { return medoid::pairs_words.exchange(is_wanted); }, "Returns what it was.");
  for (auto [instruction_set, bind] : bindings()) {
    nb::module_ submodule = module.def_submodule(instruction_set);
    bind(submodule);
  }
}
