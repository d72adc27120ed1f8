# Marks that are made anew drop an expired split

Status: fixed

**How it showed.** A split lasts and has expired. The room's marks are then made anew, it leaves every list, and its alert resolves. This was only a lead until two ways to it were found.

| Way | Cause | Fix |
| --- | --- | --- |
| An event expires while it waits for a match, and the pass needs its record. | The new pass has no match while one replica lacks what the other has lost. It finds no difference, which was taken for a healing. | Finding none counts only after a match, and never amid a backlog. |
| An upgrade raises the marks' version. | The book was the only place that named the split. | A book that is discarded, or is of another version, hands its listing on as `FormerListing`. Only the sweeper reads that. |

The first try at the lead didn't repeat it: the waiting event had a key of its own, so nothing needed its record.

**Rejected.** Keeping `Listing` itself: queries take the ages of holes and the places of drifts from it, and those rest on the discarded work.

**What is left.** If a room's book is lost or damaged on all its nodes, such a split stays listed only while a key or a stated hash in the retained records shows it. The ledger knows of the split, but a visit isn't told what the ledger holds.

**Test.** `TestAnExpiredSplitStaysListedThoughItsMarksAreMadeAnew`.
