# Only a proof ends an incident

**The problem.** The ledger and the archivist both guessed an incident's life from its absence in a list. A split leaves a listing
for five reasons: it expired, was restated, was crowded out, can no longer be proved, or was never a split. The ledger took the fourth for a
healing, and the list of past incidents took the fifth for the first.

**Options.**

| | For | Against |
| --- | --- | --- |
| One flag a room, "this listing may lack splits" | Small | Any old gap would hold an unrelated alert for a whole retention. |
| Keep listing a doubted split, with its healing unknown | The reader keeps its event | A listed split is a real one, and after a gap a skip may be false. |
| The ledger keeps each incident's positions, and decides | It outlives the marks | It sees no records, so it can prove neither equality nor a withdrawal. |
| Each listing follows up the last one's splits | It has the positions, the gaps and the judge's findings | It is forgotten if the room's marks are lost. |

The last was built, in `verdict/listing_unsettled.go`. The others were only reasoned about. An unsettled split lists its room as differing,
which already kept an alert firing, so the ledger needed no new state. Only a skip is ever withdrawn: it alone is claimed "as of the end of
the range", and hiding a real incident is worse than keeping a stale one.

In the ledger, unknown moves nothing, and every alert has a least time.

**Not done.** An incident is still in three places: the listing, the ledger and the kept facts, with four tests of identity. The bugs
about a drift that is restated rest on that.
