# A cold key's drift after equal hashes is refused as expired

Status: fixed; the residue is a limit

**Found by.** A model tester of the clients.

**How it showed.** A key's last write had expired. Three replicas logged a `check` with the same hash, the key then drifted on one, and an event found it. The answer was the refusal `expired`, which says that they already differed where the range begins.

**Cause.** After a blind start a key's first `before` stands for its value there. [Equal hashes were held against that](equal-opening-hashes-are-said-to-differ.md) only where the lineages share one opening snapshot and nothing has expired.

**Fix.** Two lineages that have had one hash held the same in every key, whatever their cuts. A hash is one that a record states, or that with the recorded changes up to the key's first use. So first finds that differ are a drift. A drift that the sweeper saw while the last write was retained goes through the same rule, and so gets the unswept answer. The next check of either side names the replica, and otherwise a vote does.

**Test.** `cold_test.go` in `internal/debug/verdict`. Of its random rooms, with one such drift and checks at random, 138 of 400 got an answer before, and 2,901 of 4,000 after. None was wrong.

**What is left.** With no hash before the drift, it has the records of one from before retention. Checks at different cuts, on replicas that also reach the key in different states, would decide it by a constructed cut. That isn't built: the next check settles it. A drift that was overwritten, with no marks and no check since, is only a lead.

**Cost.** Each query and listing of such a room reads the lineages as far as the key's first retained use, and the check after it. It wasn't timed.

**What failed on the way.** In 19 of 400 rooms the swept answer began its window at the expired write, which a pair with no common hash had lent it.
