// The extension module: one submodule for each instruction set, all with the same functions.
#include "module.h"

#include <utility>

namespace {

auto& bindings() {
  static std::vector<std::pair<const char*, void (*)(nb::module_&)>> all;
  return all;
}

nb::list supported() {
  nb::list names;
#ifdef MEDOID_X86
  // Every CPU with these has F16C too, which not every compiler can ask for.
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi") && __builtin_cpu_supports("fma")) {
    if (__builtin_cpu_supports("avx512vnni") && __builtin_cpu_supports("avx512bw") &&
        __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl"))
      names.append("vnni");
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
  for (auto [instruction_set, bind] : bindings()) {
    nb::module_ submodule = module.def_submodule(instruction_set);
    bind(submodule);
  }
}
