# A reducer that shares the wrong replica's bug blames a healthy one

Status: open

**Found by.** A model tester, from a limit that the docs stated.

**How it showed.** One replica of three and the reducer both ignored a room's one negative `add`. A healthy replica was named, with a line that the reducer sides with a minority.

**Cause.** Two pasts leave the same records and the same replays. In one, two replicas and not the reducer have a bug. In the other, the third and the reducer do. The contract demands a replica in the first.

**Fix.** None. The find's script still shows it.

**Test.** `TestAMinorityThatTheReducerSidesWithIsInTheReport` in `internal/debug/verdict` has the two pasts. `TestOpenBugAReducerWithTheWrongReplicasBugBlamesNoOther` asks for the other answer.
