# A forgotten empty run came back as a gap

**Found by** the fault simulation's "short and empty runs", seed 305000185.

**How it showed.** A node was down while an empty run closed. When it came back, a whole log with automatic positions had a gap there, and its room was refused.

**Cause.** Only a later claim says that an empty run is spent, which is what makes a stale copy of its claim void. That later run was empty too, and was forgotten with its word. The stale claim then passed for a run that had never closed.

**Fix.** An empty run stays if it names spent runs that the new claim doesn't.

**Test.** `TestAnEmptyRunStaysSpentWhenTheOneThatSaidSoIsEmptyToo` in `internal/capture/node`, and that seed.

**Cost.** Up to one empty run's claim is kept after each run that has records.
