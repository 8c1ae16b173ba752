#!/bin/sh
# Put Debian's or conda-forge's etcd into the given folder, without needing root.
# A second argument asks for that very version, from conda-forge.
set -eu
mkdir -p "$1"
target=$(cd "$1" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

if [ $# -eq 1 ] && command -v apt-get >/dev/null; then
    # A private copy of the package lists: the system's may be empty or not ours to update.
    mkdir -p lists/partial cache
    apt="apt-get -qq -o Dir::State::Lists=$work/lists -o Dir::Cache=$work/cache -o APT::Sandbox::User=$(id -un)"
    $apt update
    $apt download etcd-server
    dpkg -x etcd-server_*.deb unpacked
    cp unpacked/usr/bin/etcd "$target/"
elif conda=$(command -v micromamba || command -v mamba || command -v conda); then
    "$conda" create --yes --quiet --prefix "$work/env" --override-channels --channel conda-forge "etcd${2:+==$2}"
    cp env/bin/etcd "$target/"
elif [ $# -gt 1 ]; then
    echo "etcd $2 comes from conda-forge, and neither micromamba, mamba nor conda is here to fetch it." >&2
    exit 1
else
    echo "etcd is missing, and neither apt-get nor conda is here to fetch it. Put etcd 3.4.7 to 3.7 on PATH." >&2
    exit 1
fi
