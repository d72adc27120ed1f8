#!/usr/bin/env bash
# Writes the data folder of a node that has merged two rooms, one of which splits. write-fixtures.sh runs it.
#
#   tools/write-merged-fixture.sh FOLDER    # with splitpoint on the PATH
set -euo pipefail
mkdir "$1"
out=$(realpath "$1") work=$(mktemp -d)
trap 'kill $(jobs -p) 2> /dev/null || true; wait; rm -r "$work"' EXIT
cd "$work"
export XDG_STATE_HOME=$work SPLITPOINT_WEBHOOK=

up() {
	splitpoint up --dir cluster --nodes 1 --no-sweeper "$@" > up.log &
	until grep -qs ^ready up.log; do kill -0 $! && sleep 0.1; done
	rm up.log
}

# Each stop makes blocks, and a period lasts a minute.
up --retention 2h
splitpoint sim --cluster cluster/cluster.json --room doc --replicas 2 --events 1200 --keys 10 --plant misapplied@700,on=b,key=title
kill $! && wait
up
splitpoint sim --cluster cluster/cluster.json --room calm --replicas 2 --events 20
kill $! && wait
newest=$(find cluster/node-1/data/blocks -type f | sort -V | tail -1)
up
while [ -e "$newest" ]; do sleep 1; done
kill $! && wait
cp -R cluster/node-1/data "$out"
rm "$out/data/owner"
