# An innocent event is named `content` for an `order` split

**Found by.** A model tester of the verdicts.

**How it showed.** Payloads differed harmlessly between replicas, and the stretch's first event took the blame for a later order split.

**Cause.** Events whose payloads differed were left out of the orders, and the unexplained end then fell on the first of them.

**Fix.** They stay in the orders unless they are `content` splits themselves.

**Test.** `TestHarmlessPayloadsDontTakeTheBlameForAnOrder` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
