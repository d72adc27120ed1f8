# A snapshot from before a drift keeps it from healing, and so hides today's split

**Found by** a small long day, changed to ask each healthy old room with `--live`. That shows at once any old split which isn't proved to have healed. The usual day shows one only if a page comes just as the damaged replica moves.

**How it showed.** A busy room had a drift, which a resync had ended 10,000 records ago. Each verdict still gave it as `lasting`, with `healed: null`. That is true, but only one split is named there, so a later one was left out.

**Cause.** The room was older than capture, and its replicas opened with one hash. Such starts are linked to each other by inference, and count as unknown. A lineage with an unknown start is placed if that start lacks the split's event, but a drift has no event, so only the drifter's own ancestors were placed. The other proof, equal ends, fails while the replicas write the key and no two are level.

**Fix.** A drift comes after the last record that gave its key. So a restore that lacks one of that record's events can't hold it (`beganWithoutTheLastUse`). That isn't used across a guessed source, or once that record has expired.

**Test.** `TestASnapshotFromBeforeADriftCannotKeepIt` failed without the fix. A snapshot that has those events still gives `null`. The kept room now has no lasting split.

**Cost.** One cut is read for each drift beside such a start.
