# shellcheck shell=bash disable=SC2034,SC2086,SC2154 # namespaces.sh shares its variables, and $nodes is a list
# One of three nodes has bits flipped in its blocks, merged ones too, and loses a file. Another refills beside it, and the third is lost.
nodes="1 2 3" seconds=190 retention=2h probe_flags=(--cut-off 0) must_rise+=(damaged_ranges)

# rot NODE flips a bit in every 100 KB.
rot() {
	perl -e 'srand 1; for (@ARGV) {
		open F, "+<", $_ or next; # it may have been merged
		for (1 .. (-s F) / 1e5) { $at = int rand -s F; sysseek F, $at, 0; sysread F, $byte, 1; sysseek F, $at, 0; syswrite F, $byte ^ chr(1 << rand 8) }
	}' "$dir/n$1"/data/blocks/*
}

fail_in_turn() {
	sleep 30
	phase fresh blocks rot
	rot 1; sleep 30
	phase a file lost
	crash 1; find "$dir/n1/data/blocks" -type f -size +100k | sort | sed -n 1p | xargs rm; start 1; await_ready 1; await_whole; sleep 30
	phase merged blocks rot
	rot 1; sleep 10
	phase empty disk
	crash 2; wipe 2; start 2; await_ready 2; await_whole
	phase lost until the end
	crash 3
}
