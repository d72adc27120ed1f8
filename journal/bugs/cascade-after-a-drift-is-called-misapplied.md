# An innocent cascade is called `misapplied` after a drift

Status: a stated limit

**Found by.** A model tester, from a limit that the docs stated.

**How it showed.** A drift took a key out of a cascading delete's reach, no record gave the key again, and the delete was named.

**Cause.** Two pasts leave the same records. In one the key drifted and the cascade rightly passed it by. In the other the key stood, and the cascade stopped short.

**Fix.** None for the kind and the event. The replica is right in both pasts. The report now marks the key's value as `assumed`, and its text says that it may be a drift. The find's script passes on that text, but the event is still named.

**Test.** `TestACascadeThatMayHaveBeenDivertedSaysWhatIsAssumed` in `internal/debug/verdict` has the two pasts.

**The ruling.** [Every report gives both readings](../two-readings.md): "misapplied, or had drifted before it", with `assumed` on the culprit. The twin test asserts that of `bisect` and of the sweeper.
