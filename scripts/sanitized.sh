#!/bin/sh
# sanitized.sh thread|address ARGUMENTS...: run Python with the native module built under that sanitizer.
# Each has an environment of its own in build/, so .venv keeps its module. Any report fails the run.
set -eu
root=$(cd "$(dirname "$0")/.." && pwd)
folder=$root/build/sanitize-$1
library() { ${CXX:-c++} -print-file-name="$1"; }
case $1 in
    thread) checks=thread runtime=libtsan.so ;;
    address) checks=address,undefined,float-cast-overflow runtime=libasan.so ;;
    *) echo "The sanitizer is 'thread' or 'address', not '$1'." >&2; exit 2 ;;
esac
shift

uv=$root/.venv/bin/uv
"$uv" venv --quiet --allow-existing --python "$root/.venv/bin/python" "$folder"
# The build tools are installed, not borrowed for one build, so that only changed sources are compiled again.
# A report needs only lines. Tracking the variables of the unrolled loops as well takes minutes.
"$uv" pip install --quiet --python "$folder" --constraint "$root/constraints.txt" --group "$root/pyproject.toml:build"
"$uv" pip install --quiet --python "$folder" --constraint "$root/constraints.txt" --no-build-isolation-package medoid \
    --reinstall-package medoid --editable "$root[test]" \
    -C build-dir="$folder/cmake" -C cmake.build-type=RelWithDebInfo -C install.strip=false \
    -C cmake.define.CMAKE_CXX_FLAGS_RELWITHDEBINFO="-g1 -DNDEBUG" \
    -C cmake.define.CMAKE_CXX_FLAGS="-fsanitize=$checks -fno-sanitize-recover=all -fno-omit-frame-pointer -D_GLIBCXX_ASSERTIONS"

# A report ends its process at once, since pytest does not look at how a worker exits.
# Python's and Arrow's own allocators would hide where a buffer ends, and BLAS's threads are not instrumented.
export PYTHONMALLOC=malloc ARROW_DEFAULT_MEMORY_POOL=system OPENBLAS_NUM_THREADS=1
export TSAN_OPTIONS="halt_on_error=1 ignore_noninstrumented_modules=1 ${TSAN_OPTIONS:-}"
export ASAN_OPTIONS="detect_leaks=0 ${ASAN_OPTIONS:-}" UBSAN_OPTIONS="print_stacktrace=1 ${UBSAN_OPTIONS:-}"
# Python links neither the runtime nor libstdc++, whose `throw` the runtime must find when it starts.
LD_PRELOAD="$(library $runtime) $(library libstdc++.so)" exec "$folder/bin/python" "$@"
