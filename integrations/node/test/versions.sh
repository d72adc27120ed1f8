#!/usr/bin/env bash
# Runs the tests of handing lines to `record` on each supported Node version, since that rests on Node's internals.
# It takes the versions from conda-forge, and needs micromamba. Arguments replace the tests' files.
set -euo pipefail
cd "$(dirname "$0")/.."
[ $# -gt 0 ] || set -- build/test/outlet.test.js build/test/dialogue.test.js

for version in 20.12 22 24 26; do
	prefix=$PWD/../../bin/node-$version
	[ -x "$prefix/bin/node" ] || micromamba create -qy -p "$prefix" -c conda-forge "nodejs=$version"
	"$prefix/bin/node" --version
	PATH=$prefix/bin:$PATH node --test "$@"
done
