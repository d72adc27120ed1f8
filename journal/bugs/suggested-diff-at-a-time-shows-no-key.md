# A suggested `diff` at a time can show no key

Status: fixed

**Found by** the property test of suggested commands, in 1 of 1,000 generated rooms. It fails on d583ae0 too.

**How it showed.** In a room with a wrong clock, `bisect --since --until TIME` named a lasting split, and the `diff --at TIME` that it suggested said that no key differs.

**Cause.** It was not traced.

**Fix.** The drifted restore lay past the events that the pair shares, so `diff` stopped short of it. No `diff` is suggested then.

**Test.** `TestNoDiffIsSuggestedForARestorePastThePairsCommonEvents` in `internal/cli`.

**Cost.** None known.
