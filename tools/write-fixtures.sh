#!/usr/bin/env bash
# Writes a few rooms in each stored format to a new folder, for internal/lab/acceptance/testdata.
# Run it when a format gets a new version, and leave the older folders as they are.
# It needs splitpoint, prometheus-alertmanager and curl on the PATH, and root to mount a tmpfs.
#
#   tools/write-fixtures.sh internal/lab/acceptance/testdata/v11
set -euo pipefail
mkdir "$1"
top=$(realpath "$1") parts=$(realpath "$(dirname "$0")/fixtures")

# up starts a cluster in the background, and waits until it is ready.
up() {
	splitpoint up --dir "${cluster:-cluster}" --nodes "${nodes:-1}" "$@" > up.log &
	until grep -qs ^ready up.log; do
		kill -0 $!
		sleep 0.1
	done
	rm up.log
}

# write PART FOLDER runs fixtures/PART.sh in an empty folder. That leaves its files in $out.
write() (
	out=$2 work=$(mktemp -d)
	mkdir -p "$out"
	trap 'kill $(jobs -p) 2> /dev/null || true; wait; umount "$work/small" 2> /dev/null || true; rm -r "$work"' EXIT
	cd "$work"
	export XDG_STATE_HOME=$work SPLITPOINT_WEBHOOK=
	# shellcheck source=/dev/null
	. "$parts/$1.sh"
)

write rooms "$top"
for part in spool lodged full kept feed merged short; do
	write "$part" "$top/$part"
done
