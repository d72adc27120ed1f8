# A clean handover got the room refused for good

**Found by** a model tester of [the fix that caused it](viewer-hides-an-unheard-run.md).

**How it showed.** a2 took over a's origin from a peer's snapshot, or from a's just before a closed. The room was `unflushed`, though b listed a2 and not a.

**Cause.** Such an heir has a viewer's records, and no list was consulted.

**Fix.** It is an heir if a log that outlasted a lists it and not a, and no peer's list says that a runs. [With no list it is still refused](handover-with-no-list-is-refused.md).

**Test.** `TestAListShowsThatAnOriginWasHandedOver`, seen to fail without the fix.
