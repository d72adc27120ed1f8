# Listing what an immutable reducer reads

**Problem.** [v0.6](recording-an-immutable-reducer.md) ran the reducer on a few members and a decoy, and trusted those keys if the real run came out the same. That hung servers, and blamed sound replicas in four ways. An outcome that is the same on fewer members doesn't show that the others weren't read.

The debugger needs this: if two replicas' outcomes differ, so do their values at some key that one of them lists. Immer and a spread copy a collection to change one member, and nothing shows what is read from the copy, or counted in it.

| Option | Result |
| --- | --- |
| Keep the decoy, and bound the trial | Not built. It ends the hang, and none of the wrong answers. |
| Pass for an Immer draft, so that Redux Toolkit makes no copy | Not built. Reads would be exact, but a reducer that wraps another and asks `next !== state` takes another branch unseen. The property test has such a one. |
| A proxy for each member, and a key with the members' names | Not built. That key changes the state's hash, so every room would drift at the upgrade. |
| Proxies in the real run | Not built. They get into the host's state. |
| The entire state for each event | Not built. It is sound and needs no trial, but a chat message would list the cards. |
| **A trial on the true state, with each part watched** | Chosen. A look-up lists that member, and a copy the whole collection. |

Frozen values are shared with the trial, and others copied, so a reducer that changes one in place does that only once to the host's.

## What it costs

CPU time on the server's thread, more than unrecorded, in three runs in turn on a busy machine:

| | v0.6 | Now | Bytes in a line, then and now |
| --- | --- | --- | --- |
| A vote among 10 cards | 18 to 24 µs | 42 to 159 µs | 449; 2,709 |
| ... 100 | 49 to 63 µs | 0.6 to 0.8 ms | 454; 24,706 |
| ... 1,000 | 0.06 to 0.43 ms | 12 to 14 ms | 451; 246,804 |
| A move in a list of 1,000 ids | 0.7 to 0.9 ms | 0.6 to 1.0 ms | 15,479; 15,262 |
| A count of 1,000 cards | 6.8 to 8.8 ms | 8.2 to 10.7 ms | 257,618; 246,812 |

For 100 crossed votes on each of two replicas, with one fault, in single runs:

| | 100 cards, then and now | 1,000 cards, then and now |
| --- | --- | --- |
| `bisect` | 0.9 s; 2.0 s | 0.9 s; 9.9 s |
| `compare` | 1.3 s; 2.1 s | 4.3 s; 9.3 s |
| On disk | 28 KB; 88 KB | 44 KB; 628 KB |

No one step dominates. The order of fields, the JSON, and the copy through a proxy each take about a fifth. Keeping each collection's text from one event to the next might halve it, at the memory of the state's JSON for each log. That wasn't built.

## What it answers

`test/immutable-rooms.test.ts` plays random reducers on two or three replicas, and plants a fault in a third of the rooms. 5,000 rooms got no wrong answer and no hang, and the host's states were the same with and without recording.

| Rooms with no null members | Answers |
| --- | --- |
| 2,022 sound ones whose events commute | All agree. |
| 956 such with a fault | 951 name it, 3 name its event and no replica, and 2 are refused. |
| 1,540 whose events clash | 27 are refused. |

Of the 482 with null members, 144 are refused for a gap, since their reducers tell `null` from absent.

v0.6's package hung within the first 500 rooms. With that loop bounded it got no wrong answer in them, so the other bugs have tests of their own. It had 55 of them refused, where this has 11.

## Wrong guesses

- **That a copy's objects needn't be frozen.** Immer walks and freezes all below an object that wasn't, which looked into every part. Copies are now frozen where their originals are.
- **That a replay which leaves a null member should be a guess,** since the next replay gets it as absent. In 1 of 800 rooms a fault in such an event was overwritten later, and the room agreed.
