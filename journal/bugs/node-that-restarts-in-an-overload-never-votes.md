# A node that restarts in an overload doesn't vote for minutes

**Open** if its machine restarts too, or a peer does meanwhile.

**Found by** a model tester of overloads (O2).

**How it showed.** On nodes that were short of CPU, one that restarted on its own disk wasn't ready after 90 s. A second node's loss then got 7 to 10 of 12 closed rooms refused.

**Cause.** It waited for its peers' rounds of repair, in case of a rollback too short for any witness. Those rounds get 4% of a busy node, and grow with the overload's age.

**Tried.** A class above any load for rounds that are waited for, in `experiments/pressing-rounds`. The script still showed.

**Fix.** A node that can prove that there was no rollback waits for no round (`diskid/intact.go`). Its machine's memory covers its last life to the last acknowledgement. Each start has a random number, and every peer says that no other start has called since that life. With under 3% of a core the node then voted 21 s after its start, and all 12 rooms were answered after the second loss.

**Cost.** A number in each call for a witness, and a flag in its reply. Nothing is stored. Beside a peer of level 3 the node waits as before.

**Tests.** `TestANodeWhoseDiskIsProvedIntactWaitsForNoRepair` and `TestADiskThatMayHaveLostALifeIsNotIntact` in `internal/capture/node`. `TestOpenBugANodeWhoseMachineRestartsWaitsForNoRepair` is expected to fail.
