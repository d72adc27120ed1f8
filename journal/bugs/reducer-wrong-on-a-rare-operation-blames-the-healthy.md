# A reducer that shares the wrong replica's bug blames a healthy one

Status: a stated limit

**Found by.** A model tester, from a limit that the docs stated.

**How it showed.** One replica of three and the reducer both ignored a room's one negative `add`. A healthy replica was named, with a line that the reducer sides with a minority.

**Cause.** Two pasts leave the same records and the same replays. In one, two replicas and not the reducer have a bug. In the other, the third and the reducer do. The contract demands a replica in the first.

**Fix.** None. The find's script still shows it.

**Test.** `TestAMinorityThatTheReducerSidesWithIsInTheReport` in `internal/debug/verdict` has the two pasts.

**The ruling.** The event is sure and its reading isn't, so [every report gives both](../two-readings.md): "misapplied, or the reducer is wrong on it". The twin test asserts that of `bisect` and of the sweeper.
