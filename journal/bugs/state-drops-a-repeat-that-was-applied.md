# `state` dropped a repeat that was applied

**Found by** a model tester of [the fix that caused it](state-applies-an-ignored-repeat-to-hidden-fields.md).

**How it showed.** A repeat moved only a counter that the whole state's hash leaves out, and the next event's hash showed that. `state` said that the reducer doesn't reproduce the log.

**Cause.** Such a repeat was always taken as ignored.

**Fix.** If that reading fails, `state` and `diff` read again with the repeats applied.

**Test.** `TestALaterHashTellsWhetherARepeatWasApplied`, which failed before. The tester's script passes.

**Cost.** A second replay where the first failed. All such repeats are read alike: no mix of ignored and applied ones is tried.
