# A node that restarts in an overload doesn't vote for minutes

**Open** if its machine crashes, or a peer restarts meanwhile. A snapshot of the crash's last half second can't then be told from the disk itself. Copying can't meet the 30 s either: after two minutes of two copies, each node lacks half as much as it has taken.

**Found by** a model tester of overloads (O2).

**How it showed.** On nodes that were short of CPU, one that restarted on its own disk wasn't ready after 90 s. A second node's loss then got 7 to 10 of 12 closed rooms refused.

**Cause.** It waited for its peers' rounds of repair, in case of a rollback too short for any witness. Those rounds get 4% of a busy node, and grow with the overload's age.

**Tried.** A class above any load for rounds that are waited for, in `experiments/pressing-rounds`. The script still showed.

**Fix.** A node that can prove that there was no rollback waits for no round (`diskid/intact.go`). Its machine's memory covers its last life to the last acknowledgement. So does a peer, if that life stopped in order and showed it its last wear. Each start has a random number, and every peer says that no other start has called since that life. With under 3% of a core the node then voted 21 s after its start, and all 12 rooms were answered after the second loss.

**Cost.** A number in each call for a witness, and two flags in its reply. A stop takes up to a second more if no peer answers. Nothing is stored. Beside a peer of level 3 the node waits as before.

**Tests.** `TestANodeWhoseDiskIsProvedIntactWaitsForNoRepair` and `TestADiskThatMayHaveLostALifeIsNotIntact` in `internal/capture/node`. `TestOpenBugANodeWhoseMachineLosesPowerWaitsForNoRepair` is expected to fail.
