# A cold key's drift after equal hashes is refused as expired

Status: open, as a needless refusal

**Found by.** A model tester of the clients.

**How it showed.** A key's last write had expired. Three replicas logged a `check` with the same hash, the key then drifted on one, and an event found it. The answer was the refusal `expired`, which says that they already differed where the range begins.

**Cause.** After a blind start a key's first `before` stands for its value there. [Equal hashes are held against that](equal-opening-hashes-are-said-to-differ.md) only where the lineages share one opening snapshot and nothing has expired.

**Fix.** The refusal stays, and its words are true: the replicas "aren't known to be equal". The records do decide it, but so does one more check. Two designs were weighed, and neither was coded. To extend the rule for opening hashes would have every query read each lineage as far as the key's first retained use. To have the judge note the equal checks in the marks avoids that, but a drift that was swept while the key's last write was retained would still be refused, and named by `--exhaustive`. A `check` that lists the state, or one after the drift, gets it named.

**Test.** `TestAColdKeysDriftPastRetentionIsRefusedTrulyUntilACheck` in `internal/debug/verdict`.

**Cost.** None.
