#!/usr/bin/env bash
# Writes a few rooms in each stored format to a new folder, for internal/lab/acceptance/testdata.
# Run it when a format gets a new version, and leave the older folders as they are.
#
#   tools/write-fixtures.sh internal/lab/acceptance/testdata/v8    # with splitpoint on the PATH, and as root: it mounts a tmpfs
set -euo pipefail
mkdir "$1"
out=$(realpath "$1") work=$(mktemp -d)
trap 'kill $(jobs -p) 2> /dev/null || true; wait; umount -q "$work/small" || true; rm -r "$work"' EXIT
"$(dirname "$0")/write-kept-fixture.sh" "$out/kept"
"$(dirname "$0")/write-feed-fixture.sh" "$out/feed"
"$(dirname "$0")/write-merged-fixture.sh" "$out/merged"
cd "$work"
export XDG_STATE_HOME=$work SPLITPOINT_WEBHOOK=

up() {
	splitpoint up --dir "${cluster:-cluster}" --nodes 1 "$@" > up.log &
	until grep -qs ^ready up.log; do kill -0 $! && sleep 0.1; done
	rm up.log
}

splitpoint sim --room doc --replicas 2 --events 1200 --keys 10 --origins 5 --check-every 400 \
	--plant restart@300,on=a --plant misapplied@700,on=b,key=title > lines
cat >> lines << 'EOF'
{"room":"moved","replica":"a","pos":1,"id":"u:1","parents":[],"payload":{"op":"add","key":"k","n":1,"long":123456789012345678901234567890},"before":{"k":null},"after":{"k":{"count":1}}}
{"room":"moved","replica":"a","pos":2,"check":{"cut":{"u":1},"state":{"k":{"count":1}}}}
{"room":"moved","replica":"b","pos":1,"restore":{"cut":{"u":1},"state":{"k":{"count":1}},"from":{"replica":"a","pos":2}}}
EOF
# One more room has three runs, of which the last fills a gap.
record() {
	splitpoint record "$@" < lines
	for pos in 1 3 2; do
		splitpoint record --complete "$@" <<- EOF
			{"room":"runs","replica":"a","members":["a"]}
			{"room":"runs","replica":"a","pos":$pos,"id":"u:$pos","parents":[],"payload":{"op":"add","key":"k$pos","n":1},"before":{"k$pos":null},"after":{"k$pos":{"count":1}}}
		EOF
	done
}
record --local "$out/folder" > /dev/null
rmdir "$out/folder/spool"

# Each kind's proof has fields of its own.
mkdir "$out/cases"
for kind in order content duplicate skipped drift; do
	splitpoint sim --local "$kind" --room doc --replicas 2 --events 40 --keys 5 --plant "$kind@20,key=k4"
	splitpoint bisect doc --local "$kind" --case "$out/cases/$kind.case" || [ $? = 1 ]
done

# A clean stop leaves blocks, an index and marks.
up
record --cluster cluster/cluster.json > /dev/null
until [[ $(splitpoint splits --cluster cluster/cluster.json 2>&1 || true) == *misapplied* ]]; do sleep 0.2; done
splitpoint export doc --cluster cluster/cluster.json --out "$out/doc.split"
splitpoint bisect doc --cluster cluster/cluster.json --case "$out/doc.case" || [ $? = 1 ]
splitpoint admin issue alice.json --role reader --cluster cluster/admin.json # which leaves a vote
kill $! && wait

# A kill leaves another room in the write-ahead log alone.
up --no-sweeper
nodes=$!
mkfifo input
splitpoint record --cluster cluster/cluster.json --spool lost < input > saved &
exec 3> input
sed -n '/"room":"moved"/{s/moved/silent/p;q}' lines >&3
until grep -qs '"saved":1' saved; do sleep 0.1; done
kill -9 $! # so it stays on the roll
sleep 6
splitpoint sim --room logged --replicas 2 --events 20 --cluster cluster/cluster.json
kill -9 "$(cat cluster/node-1/pid)"
kill $nodes && wait
cp -R cluster/node-1/{data,data.wear*,vote.json} cluster/reader.json "$out"
mv "$out/data/owner" "$out" # so that the node of a test's own cluster may open the data

# Expiry on a completely full disk leaves its floors in a file.
mkdir small
mount -t tmpfs -o size=256m tmpfs small
cluster=small/cluster up --no-sweeper --retention 20s
splitpoint sim --room old --replicas 2 --events 1200 --cluster small/cluster/cluster.json
kill $! && wait
cluster=small/cluster up --no-sweeper
until [ -s small/cluster/node-1/data/floors ] && [ -z "$(ls small/cluster/node-1/data/blocks)" ]; do
	cat /dev/zero 2> /dev/null >> small/filler || sleep 1
done
kill -9 "$(cat small/cluster/node-1/pid)"
kill $! && wait
mkdir "$out/full"
cp -R small/cluster/node-1/data "$out/full"
rm "$out/full/data/owner"
