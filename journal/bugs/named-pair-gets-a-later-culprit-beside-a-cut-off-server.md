# A named pair gets a later culprit beside a cut-off server (open)

**Found by** the fault simulation, in one of 5,700 new schedules. It needs none of that schedule's faults.

**How it shows.** Replica c misapplies o:2, and b misapplies o:3. Then a and b move to a server that is cut off, and a comes back with a snapshot that has no `from`. Asked about a and b, `bisect` names o:3 on b. Once the server is back, it names o:2 on c. Both are real faults, and the whole room gets o:2 both times.

**Cause.** Not traced. Most likely a's snapshot is of c's state, and can be linked to it only once the run before it has come.

**Tried.** [A rule](../../experiments/named-pair/doubt.patch) refuses a split of named replicas while a closed one may have loaded, on a silent server, the snapshot of one that is left out. The seed then passes. It covers no pause between two runs, and neither the whole simulation nor its share of refusals was run.

**Test.** `TestANamedPairKeepsItsCulpritOnceAServerIsBack` in `internal/lab/faultsim`, expected to fail.
