#!/usr/bin/env bash
# Writes the data folder of a node that keeps an incident of each kind, with its case, and none of their records.
# write-fixtures.sh runs it.
#
#   tools/write-kept-fixture.sh FOLDER    # with splitpoint on the PATH
set -euo pipefail
mkdir "$1"
out=$(realpath "$1") work=$(mktemp -d)
trap 'kill $(jobs -p) 2> /dev/null || true; wait; rm -r "$work"' EXIT
cd "$work"
export XDG_STATE_HOME=$work SPLITPOINT_WEBHOOK=

splitpoint up --dir cluster --nodes 1 --retention 20s > up.log &
until grep -qs ^ready up.log; do kill -0 $! && sleep 0.1; done
splitpoint admin set --keep-cases 30d --cluster cluster/admin.json
for kind in misapplied order content duplicate skipped drift; do
	splitpoint sim --cluster cluster/cluster.json --room "$kind" --events 40 --keys 5 --check-every 10 --plant "$kind@20,key=title"
done
until [ "$(splitpoint splits --cluster cluster/cluster.json 2>&1 | grep -c 'in its case')" = 6 ]; do sleep 1; done
kill $! && wait
cp -R cluster/node-1/data cluster/reader.json "$out"
rm "$out/data/owner"
