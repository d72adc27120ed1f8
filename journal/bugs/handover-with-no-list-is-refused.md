# A handover with no list of members is refused

**Status: open.** It is what [a fix](handover-refuses-the-room-for-good.md) left.

**How it shows.** A replica takes a new name and keeps its origin. It loads a peer's snapshot, or one with no `from` before the old log closes. The room is `unflushed`.

**Not fixed.** Agreeing would bring back [a false `agree`](viewer-hides-an-unheard-run.md). Listing the members anew ends the refusal.

**Test.** `TestAHandoverNeedsNoList`, expected to fail.
