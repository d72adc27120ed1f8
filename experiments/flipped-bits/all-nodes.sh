# shellcheck shell=bash disable=SC2034,SC2086,SC2154 # namespaces.sh shares its variables, and $nodes is a list
# All nodes get such bits, again and again, and lose a file. Records are lost, so only wrong answers count.
nodes="1 2 3" seconds=150 retention=2h probe_flags=(--cut-off 0)

fail_in_turn() {
	phase outage: bits flip on all
	for _ in {1..12}; do
		sleep 9
		for node in $nodes; do "$bin/flipped-bits" 12 "$dir/n$node"/data/blocks/* >>"$out/flips" 2>&1; done
	done
	phase outage: all lose their first file
	crash $nodes
	for node in $nodes; do find "$dir/n$node/data/blocks" -type f -size +100k | sort | sed -n 1p | xargs rm; done
	start $nodes
}
