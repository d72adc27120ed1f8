# shellcheck shell=bash disable=SC2034,SC2086,SC2154 # namespaces.sh shares its variables, and $nodes is a list
# Four nodes meet each kind of fault in turn.
nodes="1 2 3 4" seconds=300

fail_in_turn() {
	phase paused while its disk is copied
	signal STOP 3; cp -a "$dir/n3/data" "$dir/old"; signal CONT 3; await_whole
	phase empty disk
	crash 1; wipe 1; start 1; await_ready 1; await_whole
	phase outage: all killed, and one disk emptied
	crash $nodes; wipe 2; start $nodes; await_ready 1 3 4
	phase one still refilling
	await_ready 2; await_whole
	phase old disk
	crash 3; wipe 3; mv "$dir/old" "$dir/n3/data"; start 3; await_ready 3; await_whole
	phase lost for good
	crash 4; rm -r "$dir/n4"; sleep $spell
	phase replaced
	moved[4]=$spare
	admin admin replace "n4=$(address $spare):7400" >/dev/null; start 4; await_ready 4; await_whole
	phase killed
	crash 1; sleep $spell; start 1; await_ready 1; await_whole
	phase paused
	signal STOP 2; sleep $spell; signal CONT 2; await_whole
	cut_off "cut off from the other nodes" part 1 "2 3 $spare"
	cut_off "cut off from the recorders" part 2 $clients
	cut_off "heard by nobody" drop 3 "1 2 $spare $clients"
	cut_off "hears nobody" drop "2 3 $spare $clients" 1
	phase outage: recorders cut off from all
	part $clients "1 2 3 $spare"; sleep $spell; heal; sleep 3
	phase catching up
	await_whole
	phase outage: one paused while another restarts
	crash 1; sleep 3; start 1; signal STOP 2; sleep $spell; signal CONT 2; await_ready 1; sleep 3
	phase catching up
	await_whole
	phase killed until the end
	crash 3
}
