# shellcheck shell=bash disable=SC2034,SC2086,SC2154 # namespaces.sh shares its variables, and $nodes is a list
# Three nodes are upgraded from the program $OLD, whose recorders make the load throughout.
nodes="1 2 3" seconds=200 retention=2h own_disks=true probe_flags=(--cut-off 0) first_program=${OLD:?the earlier release}
must_rise=() # only the probe's recorders can send short records, and only at the end

# change SIGNAL NODE PROGRAM
change() {
	signal "$1" "$2"; await_gone "$2"
	programs[$2]=$3
	start "$2"; await_ready "$2"; await_whole; sleep 3
}

fail_in_turn() {
	phase the first node upgraded
	change TERM 1 "$splitpoint"
	phase it crashes, and goes back
	change KILL 1 "$OLD"
	phase two nodes upgraded
	change TERM 1 "$splitpoint"; change KILL 2 "$splitpoint"
	phase a new one loses power
	cut_power 1; sleep $spell; heal; start 1; await_ready 1; await_whole
	phase the last node and the sweeper upgraded
	change TERM 3 "$splitpoint"; kill $sweeper; wait $sweeper || true; start_sweeper "$splitpoint"; sleep 5
	phase admin upgrade
	admin admin upgrade >/dev/null; sleep 10
	phase power cut
	cut_power 2; sleep $spell; heal; start 2; await_ready 2; await_whole
	phase empty disk
	crash 3; wipe 3; start 3; await_ready 3; await_whole
	phase lost until the end
	crash 1
}
