# Recording an immutable reducer

This is v0.6's design. [Another](listing-what-a-reducer-reads.md) has replaced it.

**Problem.** An adopter's trial gave each Redux slice one key. An event on 1,000 cards took 17 to 25 ms, against about 2 unrecorded. The target was 0.1 ms more.

A record needs the keys that an event read. Writes are easy, since what is unchanged is the very same object. But `{...cards, [id]: card}` reads every card, as far as any proxy can tell, and nothing sees what is then read from the copy. Immer makes that copy too.

## Options

| Option | Result |
| --- | --- |
| Proxies on the real state, as the trial proposed | Not built. A spread is 2,000 traps, and can't be told from a count, so each event would list all cards. Proxies would also end up in the host's state. |
| A lasting proxy around each card | Not built. It sees reads through a copy, but not of primitives or absent members, and the host can't clone its state. |
| Writes only | Not built. A replay would lack what was only read. |
| **A rehearsal** on a small copy, checked against the real run | Chosen. The host's run sees no proxy, and each record is known to replay before it is written. |

The copy has the members that the reducer asks for or the payload names, and a decoy for the others. If the decoy is looked into or dropped, or the real run differs, the record lists the whole state. The rehearsal comes first, on copies, so a reducer that changes a value in place is still recorded as it ran. The reducer command runs the same rehearsal.

Two things would have given all events a key in common. `combineReducers` gets every slice for every action, so a named part counts as read only once it is looked into. And Immer asks each object for `__proto__`.

## What each step gained

A vote on 1,000 cards, in ms more than unrecorded, with the two runs interleaved by event:

| | Immer | Spread |
| --- | --- | --- |
| Comparing collections by looking each member up | 0.86 | 0.74 |
| By `Object.keys` and `Object.values` in step: 5 µs for 1,000 members, where 1,000 look-ups take 32 | 0.22–0.25 | 0.07–0.08 |
| One walk and one text for each value, and no search for shared objects | 0.08–0.09 | 0.06 |

That method flattered the last row, since the unrecorded run paid for some of the other's garbage. In long stretches it is 0.11–0.13 and 0.10–0.13, just over the target. Immer 10 took 0.15 in one run. About two fifths is the rehearsal and a fifth the comparison. A move in a list of 1,000 ids takes 0.7 to 0.85, since that list is one key, which is written three times and parsed once. Copying frozen lists before walking them gained nothing.

## Wrong guesses

- **A mark on the build** said at first that a record had all keys. In 210 random rooms of two replicas with crossed events, four order splits were refused and one healed split was missed. The debugger tries one replica's event, with its build, on the keys that either listed, and the command didn't know that it then had them all. An always absent key, `(all keys)`, travels with the others. With it those rooms got the right verdicts, as did 70 more, and 70 under Immer 10.
- **Counting a collection's listings** was to tell a count from a copy. But Immer copies on reading a second member and may then throw the copy away, so plain reads listed the whole state. It wasn't needed: where a hidden read matters on one replica, that one lists all keys, and the order is named. The test "no replica is blamed for an event whose reads were hidden" has five such cases.
- **A record that replays is not enough for another build.** A mended reducer that newly read a card from Immer's copy came out as recorded on the few keys, and `rebuild` gave a wrong state. The reducer command now tries once more, with the decoy also under every name in the values that the event read, and answers `"reached":true` if that matters. `rebuild` then gives it all keys, and is right. That made `compare` refuse 31 of 70 random rooms under their own build, and [still missed a computed name or a count](bugs/replay-misses-a-read-from-a-copy.md). It now serves only `--check-fix`, which has no whole state.
- **That actions name their members.** A cancellation names an order, and the order its items. Nine in ten listed the whole state, which also gave the replicas other inputs wherever any key differed: in a rollout, three of five rooms got only a suspect. A rehearsal that throws is now tried again with up to 64 members that its values name, and in a second trial all five were proved. One that doesn't throw, as with `?.`, still lists all keys: there a missing member would go unnoticed in a replay.

## Limits

A hidden read that made no difference isn't listed. The reducer runs more than once.
