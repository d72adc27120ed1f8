# Small containers killed nodes and sweepers

Status: fixed

**Found by** a model tester of stress.

**How it showed.** A node with 512 MiB was killed 8 times in 90 s after an outage. A sweeper with 1 GiB was killed with 10,000 rooms.

**Cause.** A node's store took 1 GB, and both collectors aimed at fixed sizes, whatever the limit.

**Fix.** Each takes its sizes from its container's limit, or from `GOMEMLIMIT`. Near that limit the collector takes what cores it must. Go already goes by a limit on CPU, and reducers' processes are now counted by that too.

**Test.** `TestProcessesAimBelowTheMemoryThatTheyMayUse` covers the sizes. In one run of `bench day` with 10,200 rooms, 120,000 records a second and a node killed, nodes that were told of 512 MiB peaked at 462, and a sweeper that was told of 1 GiB at 772. No real limit was set, and the tester's run wasn't repeated.

**Not done.** The bounds on packs and replies under way are still fixed, at up to 400 MB together. Many large packs or exports at once can so pass a small limit.
