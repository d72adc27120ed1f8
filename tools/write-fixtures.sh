#!/usr/bin/env bash
# Writes a few rooms in each stored format to a new folder, for internal/lab/acceptance/testdata.
# Run it when a format gets a new version, and leave the older folders as they are.
# It needs splitpoint, prometheus-alertmanager and curl on the PATH, Debian's PostgreSQL, and root for a tmpfs and a host name.
#
#   tools/write-fixtures.sh internal/lab/acceptance/testdata/v12
set -euo pipefail
[ "$(hostname)" = web-0 ] || exec unshare --uts bash -c 'hostname web-0 && exec bash "$@"' - "$0" "$@" # recorders store it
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
	export XDG_STATE_HOME=$work XDG_CACHE_HOME=$work SPLITPOINT_WEBHOOK=
	# shellcheck source=/dev/null
	. "$parts/$1.sh"
)

# Most of each part is waiting, so they run side by side.
write rooms "$top" &
writers=($!)
for part in spool lodged full kept feed merged short expired crowded hurried drained registry refuted marked unconfirmed; do
	write "$part" "$top/$part" &
	writers+=($!)
done
failed=0
for writer in "${writers[@]}"; do wait "$writer" || failed=1; done
[ $failed = 0 ]
