# `--since REPLICA:POS` passed over another replica's gap

Status: fixed

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** It agreed though the gap held events from after the bound, with the split among them.

**Cause.** A gap was placed by the cut at the next saved record, which lacks all that the gap held.

**Fix.** What the next check has, beyond the records seen, must lie before the bound too. A restore says as much only if its snapshot was taken on that log at the gap's end or later. Any other may have dropped what the gap held, so the gap is then inside the range.

**Test.** `TestBounds` in `internal/cli`: "a gap that holds events from after --since", and "a gap whose events a restore dropped". Each failed without its fix.

**Cost.** After a replica has lost records and loaded an older snapshot, as in a crash, `--since` on another replica's position is refused until that gap expires. Its own positions and times still work, and a refusal's lead falls back on a time.

**What failed on the way.** At first any restore's cut was taken to show what the gap had held.
