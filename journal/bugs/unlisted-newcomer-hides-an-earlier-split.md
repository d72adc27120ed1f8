# An unlisted newcomer on a silent server hides an earlier split

**Status: fixed in part.** The rest is a limit, which the report's first lines state. Found by the fault simulation's test of asking again.

**How it shows.** In a room with no `members` list, a replica begins on a server that is cut off, and goes wrong. `bisect` names a later split of the known replicas, which is real, and the earlier one once the server is back.

**Cause.** An unknown replica was suspected only for `agree`.

**Fixed** where it has left a trace: it has since loaded on a server that answers, or the peers hold its events in a room whose other origins are all replicas. `TestASplitIsNotNamedBesideANewcomerThatHasLeftATrace` shows both. The fault simulation now excuses only a replica of which no node has any run, and then demands the first answer of the replicas that it named.

**Cost.** An unlisted room that began in a silence, and whose events come from both replicas and clients, gets its split only as a lead until the replicas are named.

**A limit** for a newcomer that only reads, or writes among clients, and likewise for a whole session before a room's first known snapshots. The contract suspects those only for `agree`, and the report names the replicas that it covers. Refusing for a newcomer too was built and run: its test passed, and five that demand a split beside a silent stranger failed. Nothing narrows it, so one silent recorder then refuses every split of every room with no list, which is the default. That was not kept.

**What the report says.** Once a recorder has been silent for 10 s, such a split has `silence`, and its first lines say that an earlier split there would not show. A shorter silence is capture's lag.

**Test.** `TestASplitSaysThatASilentServerMayHoldAnEarlierOne` plays both pasts, of a newcomer and of a first session. It replaces an expected failure that demanded a refusal in one of them.
