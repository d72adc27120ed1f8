# shellcheck shell=bash disable=SC2034,SC2086,SC2154 # namespaces.sh shares its variables, and $nodes is a list
# Three nodes fail while some of the probe's recorders are always silent. They have a registry, so that excuses nothing in other rooms.
# It needs PostgreSQL, and its user postgres.
nodes="1 2 3" seconds=170 retention=2h own_disks=true probe_flags=(--registry "postgres:///postgres?user=postgres&host=$spools/registry")

prepare() {
	local data=$spools/registry as_postgres=(setpriv --reuid postgres --regid postgres --clear-groups env -C / "PATH=$PATH:$(printf '%s:' /usr/lib/postgresql/*/bin)")
	chmod o+x "$spools"
	install -d -o postgres -m 700 "$data"
	"${as_postgres[@]}" initdb --no-sync --auth=trust "$data" >/dev/null
	on $clients "${as_postgres[@]}" pg_ctl start --pgdata "$data" --options "-h '' -k $data -N 400" >"$out/registry.log"
}

fail_in_turn() {
	phase killed
	crash 1; sleep $spell; start 1; await_ready 1; await_whole
	phase paused while its disk is copied
	signal STOP 2; cp -a "$dir/n2/data" "$dir/old"; sleep $spell; signal CONT 2; await_whole
	cut_off "cut off from the recorders" part 3 $clients
	phase power cut
	cut_power 1; sleep $spell; heal; start 1; await_ready 1; await_whole
	phase old disk
	crash 2; wipe 2; mv "$dir/old" "$dir/n2/data"; start 2; await_ready 2; await_whole
	phase empty disk
	crash 3; wipe 3; start 3; await_ready 3; await_whole
	phase lost until the end
	crash 1
}
