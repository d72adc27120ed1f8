#!/usr/bin/env bash
# Writes a node's data with a stored feed and a sweeper's place, for internal/lab/acceptance/testdata.
#
#   tools/write-feed-fixture.sh internal/lab/acceptance/testdata/v7-feed    # with splitpoint on the PATH
set -euo pipefail
mkdir "$1"
out=$(realpath "$1") work=$(mktemp -d)
trap 'kill $(jobs -p) 2> /dev/null || true; wait; rm -r "$work"' EXIT
cd "$work"
export XDG_STATE_HOME=$work SPLITPOINT_WEBHOOK='' SPLITPOINT_CLUSTER=cluster/cluster.json

up() {
	splitpoint up --dir cluster --nodes 1 "$@" > up.log &
	until grep -qs ^ready up.log; do kill -0 $! && sleep 0.1; done
	rm up.log
}

up --no-sweeper
splitpoint sim --cluster "$SPLITPOINT_CLUSTER" --room sound --replicas 2 --events 10
splitpoint sim --cluster "$SPLITPOINT_CLUSTER" --room split --replicas 2 --events 10 --plant misapplied@5
kill $! && wait
up
sleep 35 # for the sweeper's second place, by which it has visited both
kill $! && wait
up --no-sweeper
splitpoint sim --cluster "$SPLITPOINT_CLUSTER" --room unswept --replicas 2 --events 10
kill $! && wait
cp -R cluster/node-1/data "$out"
