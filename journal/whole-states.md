# Keeping a whole state loaded

A Yjs document is one key, and with concurrent editors nearly every record is replayed. Each replay carried the document to the reducer and back: 1,400 events took 10.7 s, and ten thousand edits on 100 KB gave no verdict in 15 minutes.

Figures are from `integrations/yjs/test/large.ts`: three replicas, ten thousand edits, a cluster of three with no sweeper, on a machine whose 32 cores were all busy with other work. "Lag" is how many of the others' events a replica may lack. A lag of 2 gives thousands of short stretches, and one of 20 a few long ones.

## What each step gained

Seconds for 100 KB.

| | Healthy, lag 2 | Misapplied, lag 2 | Order, lag 2 | Order, lag 20 |
| --- | --- | --- | --- | --- |
| States by handle, an event a call ("reducer: let a whole-state reducer hold its states") | 11.4 | 23.3 | 55.7 | 24.4 |
| ... calls, and loads | 23,478; 22 | 19,093; 192 | 37,656; 506 | 46,501; 74 |
| Events sent in runs (chosen) | 2.8 | 5.6 | 8.0 | 7.2 |
| ... calls, and loads | 129; 3 | 458; 37 | 2,821; 46 | 744; 49 |

These ran four at a time, through `tee` to count the requests. Alone they take about a fifth less, as [the guide](../docs/yjs.md#speed) has it.

## Handles alone are not enough

The design counted on a copy only where a replay branches. But after a lasting split every stretch ends unequal, so the judge replays each in both orders, which at lag 2 is over a thousand branches for each pair. A Yjs copy is a save and a load, which is mostly our hash from scratch, at about 50 ms for 100 KB and ten times that for 1 MB. And an order bisection replays a long stretch about 20 times.

| Option | Why not, or what it costs |
| --- | --- |
| A copy at each branch | Minutes, by the counts above. Not built. |
| Don't look for `order` while a whole state already differs | Changes the definition: `--since` would refuse where a later culprit exists. Not built. |
| Find states by hash | A product's hash may hide state, and then a healthy record would be convicted. |
| A state with the same hash stands in, but may only acquit (chosen) | Two documents then serve all stretches, since both orders end on one hash. |

With stand-ins comes a table from a hash and an event to the next hash, so a probe of the bisection costs only the events around its swap. Every state still carries its exact recipe, a snapshot and events. A record that a stand-in doesn't reproduce is replayed from that, and so is all that the checker does. A seeded test holds this to the plain protocol, also with a hash that hides nine tenths of the state.

## The wrong guess

I took Yjs for the cost, and sent an event a call. But a call through a pipe to Node took 190 to 500 µs on the busy machine, against about 50 µs for the event. Worse, a document that had been sent half of an order was stranded off the log's path when the table knew the rest, which is where the 506 loads came from. Sending what is likely to follow, which is the log's next records or the rest of the order, cured both.

What remains is Node's: 5.1 of 6.4 s in the order case, nearly half of it in our hash. The floor is 30,000 events, or 1.5 s.

## Old reducers, and the exam

A new field in a request could break a strict parser. So the reducer speaks first, with `"holds":true` in an ordinary answer, and one that doesn't is sent exactly what it always was.

A held replay has no state to put in the sweeper's exam, and a large one didn't fit: it was dropped silently, so a wrong reducer's splits could be trusted. Both now leave a blank that no reducer passes. The price is that a query goes over a split room again from there. Healthy rooms have no exam.

## What a real Hocuspocus server showed

Following the guide found two faults that no generated room had. A log's running hash lacks its first state's until a check or a restore, so a healthy room with a restored replica seemed to belie its marks, and was examined afresh at each query. And each unloaded document was listed as behind for good.

## A wrong reducer blamed healthy replicas

A sweeper that had been left on the built-in reducer listed 18 `misapplied` splits in a healthy Yjs room, and `bisect` named one, saying that the reducer reproduced 48 events nearby. With keys, a wrong reducer fails on both sides, and that is a shared fault. With a whole state, its first failure after a snapshot makes every later record unknown. Replicas take snapshots at different places, so the failure shows on one side only. The trial then counted each unknown replay as a success.

The test was 34 healthy generated rooms of 1,000 events, under reducers that are wrong on one payload in 20, 100 and 400.

| The trial | False culprits |
| --- | --- |
| As it was | 69 of 102 |
| Counts only real successes, and wants one nearby | Cures a reducer that is wrong throughout, but 6 of 6 at one in 100: it reproduces the events since the suspect's snapshot. |
| Refuses whenever the other side's record is unknown | Not built. It would refuse every split that follows a real fault on the other side. |
| Finds the event at which the other side's state was lost, and wants it reproduced on the suspect (chosen) | 0 of 102. The 69 are refused as `reducer`. |

The price is a refusal where two real faults, neither witnessed, each hide the other side's record. The records are the same as under a reducer that is wrong on both events.

## Not done

The sweeper drops its states after each visit, so a visit to a busy document pays a load and the events since its last snapshot.
