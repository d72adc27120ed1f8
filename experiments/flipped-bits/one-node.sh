# shellcheck shell=bash disable=SC2154 # namespaces.sh shares its variables
# The schedule rot, with bits that no checksum shows.
# shellcheck source=tools/faultcheck/schedules/rot.sh
source "$(dirname "$0")/schedules/rot.sh"

rot() { "$bin/flipped-bits" 4 "$dir/n$1"/data/blocks/* >>"$out/flips" 2>&1; }
