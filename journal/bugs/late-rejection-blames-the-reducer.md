# A rejection whose key is then written names no replica

**Found by.** A model tester of the Node and Yjs packages.

**How it showed.** One replica applied an event, and the other read its key and rejected it. Both then applied another event to that key. If the healthy one had rejected it, the right reducer was refused as `reducer`. If the faulty one had, the event was `disputed`. The tester saw eaa506e6 say `disputed` and `misapplied`. In the test, whose two events don't commute, the second case is wrongly called `order`.

**Cause.** The rejection was recorded late, without the values that had changed since, and `serveReducer` answered that such a record changed nothing. So it always counted as reproduced, and its place counted as its order.

**Fix.** The record's payload carries the values that were read, where masking and expiry cover them. `serveReducer` judges the rejection on those. One with a peer's inputs contradicts that peer's record. It is held against another event's order only if it read what that event left.

**Test.** "a rejection whose key is then written names the faulty replica", which failed without the fix, and "a rejection that is recorded late is held only against an event that came before it".

| 120 random rooms of each kind | Before | After |
| --- | --- | --- |
| Healthy: `agree` | 120 | 120 |
| One replica wrongly rejects: named | 89 | 120 |
| One wrongly accepts: named | 79 | 97 |
| Only the order differs: refused | 10 | 0 |

The 23 others are still refused as `reducer`. By reading, no peer rejected the event on the same values there, so a reducer that doesn't know the event would look the same.

**Cost.** Such a record is larger by the values that it read, and `show` prints two payloads.

**What that left.** If the rejection was right and only the order differed, the event was often named as `disputed`. Leaving all such records out of the order was tried, and lost right answers. Now [no rejection is recorded late](../rejections-in-order.md), and all the above applies only to stored records. "a right rejection whose key is then written is a split of order" failed before that.
