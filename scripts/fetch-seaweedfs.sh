#!/bin/sh
# Put conda-forge's SeaweedFS, the S3 server of the tests, into the given folder.
set -eu
if ! conda=$(command -v micromamba || command -v mamba || command -v conda); then
    echo "Neither micromamba, mamba nor conda is here to fetch SeaweedFS. Put its \`weed\` on PATH." >&2
    exit 1
fi
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
"$conda" create --yes --quiet --prefix "$work/env" --override-channels --channel conda-forge "seaweedfs==4.18"
mkdir -p "$1"
cp "$work/env/bin/weed" "$1/"
