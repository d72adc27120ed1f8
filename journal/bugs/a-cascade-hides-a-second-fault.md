# A cascade over a damaged key hid a second fault

Status: fixed

**Found by** `bench week --seed 9202`, board 23: two pages in each of its weeks.

**How it showed.** One replica applied a vote twice. Then both deleted that card's list, which ended the damage. The other's bad build left a comment of another card behind in that same deletion, and paged. `bisect` named the repeat with `healed: no`, and so led the page with it. The two states differed only in the comment.

**Cause.** The judge took two keys in one event for proof that a difference had passed between them. So it never asked whether the deletion had missed the comment, which neither of its records lists, and it gave the comment to the repeat. [An earlier fix](deleted-damage-answers-for-a-later-fault.md) cleared a difference by replay, but for all keys or none, and not in a stretch with a repeat or a drift.

**The rule.** A spread takes a proof.

1. A stretch's events are tried on every key that has come to differ, whether or not a split lies near it (`judgeWithinReach`).
2. With several faults in a stretch, each side's events are replayed in its own order without one of them. That one has spread to the keys that then end otherwise (`judge/spread.go`). This replaces the earlier fix.
3. Where replay can't say, the key stays in the damage as `Doubted`, and a split with no other damage has `healed: null`. That is so past a wrong record, in a blind or constructed stretch, and for a skip, an order, a dispute or two payloads in that very stretch.

| Tried | Outcome |
| --- | --- |
| Give a missed key to the cascade alone | A wrong card that had been copied into the missed comment passed for healed, which the earlier fix's test caught. A missed key keeps what had spread to it. |
| Keep swapping in the other side's inputs at each event | Rejected on paper. Those also differ by the order, so a comment on the damaged card itself would pass for spread. |
| Count a fault that both sides share as the cause | Rejected on paper. Their bug may go by the damaged value, so that is `null`. |

**Tests.** `TestWhatACascadeLeavesBehindIsNotTheDamageOfACardThatItDeletes` and `TestAFaultThatBothShareProvesNoSpread` in `internal/debug/verdict`. Without the rule, 18 of the first one's 32 boards with one faulty replica said `healed: no`: after a drift, a misapplied event or two payloads too.
