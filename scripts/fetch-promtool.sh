#!/bin/sh
# Put Debian's promtool into the given folder, without needing root. conda-forge's Prometheus has none.
set -eu
command -v apt-get >/dev/null || { echo "There is no apt-get to fetch promtool. Put it on PATH." >&2; exit 1; }
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir -p "$1" "$work/lists/partial" "$work/cache"
apt="apt-get -qq -o Dir::State::Lists=$work/lists -o Dir::Cache=$work/cache -o APT::Sandbox::User=$(id -un)"
$apt update
# Later releases of Debian have a package for it alone.
(cd "$work" && { $apt download promtool 2>/dev/null || $apt download prometheus; })
dpkg -x "$work"/prom*.deb "$work/unpacked"
cp "$work/unpacked/usr/bin/promtool" "$1/"
