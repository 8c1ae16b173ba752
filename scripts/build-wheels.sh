#!/bin/sh
# Fill a folder with medoid's wheel, the pinned wheels that it needs on each given Python, etcd and the units.
# Run it through `make wheels`.
set -eu
target=$1
shift
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

uv build --quiet --python .venv/bin/python --build-constraint constraints.txt --out-dir "$work"
# This names the oldest C library that the wheel runs on, and fails if it needs a library that Linux may lack.
rm -f "$target"/*.whl
uv tool run --quiet --python .venv/bin/python --constraint constraints.txt \
    auditwheel repair --patcher none --wheel-dir "$target" "$work"/medoid-*.whl
wheel=$(echo "$target"/medoid-*.whl)

# The others may need no later C library than medoid's own wheel does.
newest=$(echo "$wheel" | sed 's/.*manylinux_2_\([0-9]*\)_.*/\1/')
platforms=$(seq -f "--platform manylinux_2_%g_$(uname -m)" "$newest" -1 17)
for python in "$@"; do
    uv pip compile --quiet pyproject.toml --python-version "$python" --constraint constraints.txt > "$work/pins"
    .venv/bin/pip download --quiet --dest "$target" --no-deps --only-binary :all: --python-version "$python" \
        $platforms --platform "manylinux2014_$(uname -m)" --requirement "$work/pins"
done
install "$(command -v etcd)" "$target/etcd"
cp deploy/*.service deploy/settings "$target/"
echo "Built $wheel"
