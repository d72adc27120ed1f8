# Privacy: narrow credentials, an access log, and marks without content

A reader exported 80 rooms and left no trace. Every credential reached every room until it was revoked. And the sweeper's marks [kept content past retention](on-call-walk.md#content-in-the-marks) in any room that was still in use.

## Where a limit lives

| Option | Outcome |
| --- | --- |
| In the map, or in an ordinary extension of the certificate | Not built. cfadaba ignores what it doesn't know, and would serve every room. |
| An expiry as the certificate's `NotAfter` | Not built. TLS checks it only at the handshake. |
| Among the certificate's roles | Chosen. cfadaba grants nothing beside a role that it doesn't know. A test shows that on its real nodes. |

Each method has a guard, which checks the rooms of a request and trims the reply. One with none is closed to a prefix, so a new method can't leak by oversight. An operator can have no prefix, since a seal gives up a recorder for all rooms.

What the plain rule got wrong:

- **Denying a batch whole.** A recorder whose opening was refused declared the run abandoned, was denied, and tried for ever: `record` hung on the first real cluster. Openings and declarations are refused log by log.
- **A shared spool folder.** A tenant's recorder took over a dead one's spool, was refused, and dropped all 10 of its records. A prefix is now part of a spool's destination.
- **Filtering pages.** An empty page ends a list, and a feed's cursor holds a room's name. Lists begin at the prefix, and cursors are moved into it.
- **One roster.** A tenant's sweeper would have taken partitions whose other rooms it can't see. Each prefix has its own.

A node logs a pack before it opens it, so a recorder with a prefix costs one more expansion of each pack. That wasn't timed. Other recorders pay nothing.

## A bounded log

A rate limit would let a flood hide the read that matters. So repeats are dropped for ten minutes, each reader has a quota of its own, and past that one line says "any room". The log may overstate, and never omits. A node can't tell an export from a read, so the client says so, and the read is logged whatever it says.

## Marks

| Option | Outcome |
| --- | --- |
| Delete a room's marks when their content expires | Not built. A drift that an event only reads leaves the running hashes equal, so the room would then agree. One that has healed would be refused for good. A big room would be swept again each period. |
| Delete them once a room with a kept incident has wholly expired | The earlier rule, now removed. It missed every other room. |
| Drop values and payloads, and put a digest in place of each key that no retained record names | Chosen. New records are searched for those digests, and the key gets its name back everywhere. |
| The nodes delete marks that are older than all their records | Chosen as well, for when no sweeper runs, and for copies that missed a deletion. |

A key is veiled only after a scan of the retained records, unless its incident has healed and wholly expired. So no search of the records by a veiled key can miss anything.

### What redaction changes

The campaign's rooms were grown and expired in rounds under two sweepers, one with no redaction. Each was asked with no bounds, `--since` and `--until`, before and after each sweep.

| | Seeds 1 to 4, while it was built | Seeds 100 to 106, at the end |
| --- | --- | --- |
| Rooms | 264 | 462 |
| Rooms whose marks named an expired key, without and with redaction | 89 and 4 | 121 and 0 |
| Answers that differed | 0 of 12,336 | 5 of 21,057 |
| Rooms whose listing differed | 14 | 28 |

A room's comparison ended at its first difference. Two of the five answers named the same culprit on one replica more or fewer. Two went from `unflushed` to `expired`, and one from `unflushed` to `agree`, which is what `--exhaustive` says there.

The listings differ because redaction loads the pass's state again, which drops the sweeper's cached records of events that wait for a match. If one has expired and is needed, the marks are discarded, as after any restart of a sweeper. With the same reload on the other side, no listing of the first seeds differed, and of the five answers only one list of positions. Both lists are true, and the redacted side's has a third replica. Thinned steps hold whole records, so a room's marks are also discarded if one that is needed expires while it waits.

The comparison found an older leak too. A snapshot that was written and deleted in one batch stayed on the nodes for good, since both had one version.

### Against real states

A model that wrote none of this put answers and listings to the judge of real states, in `TestRoomsThatAreSweptAsTheyExpire`. It asks from a room's last arrival on, before and after each sweep. Seeds 1 to 6 and 100 to 106 gave 832 rooms, no wrong answer or listing, and one needless doubt of healing.

The judge lacked two things. It ignored expiry under a page, and so called seven answers wrong that left out an expired fault. It is now told. And it called four refusals needless where `--since` reached into another replica's expired records. The test accepts one only if each range that it names holds an event that was asked about.

A healthy room with one hot key lost its marks in 8 seeds of 8, because thinning keeps a stretch's first record for good. That record is now dropped if its step is sound, and none of the 8 loses them. [Other busy rooms still do](bugs/stretch-that-outlasts-retention-is-swept-again.md). Keeping the sweeper's cached records wasn't built: queries lack them, and so couldn't use those marks.

## On a cluster

Three nodes with a retention of 30 s took 299,200 records in 100 s from a recorder with a prefix. The sweeper and the reader had it too. Each node was killed in turn, and the sweeper once. The model that wrote the code made this one run.

- 200 rooms split at the start, and half stayed in use. Their marks held the key in 600 copies at first, and in none after 75 s. The 40 that were asked about were then refused as `expired`, with no key, and 20 healthy rooms agreed throughout.
- A `serve` whose credential expired answered 403. The nodes logged 240 refused connections, so an expired credential now gets one line a period.
- The sweeper got 11 lines on all nodes together.
