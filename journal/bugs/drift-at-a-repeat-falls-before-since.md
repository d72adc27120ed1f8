# A drift that a repeat shows falls before `--since` for the judge alone

Status: fixed

**Found by.** The project's campaign, at `bad_restore` 9024.

**How it showed.** Under `--since`, the judge alone refused, and the pass named the drift.

**Cause.** Against a lineage that had ended sooner, the drift wasn't marked as shown by a repeat. It then lay where the event's first delivery does, before the bound.

**Fix.** It is marked there too.

**Test.** The specimen `bad_restore-9024` in `internal/lab/truth`, which failed without the fix.

**Cost.** None known.
