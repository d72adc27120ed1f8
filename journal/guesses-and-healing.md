# Guesses and healing

Generated rooms still blamed the innocent or falsely healed where a fault met a resync. Each had a restore whose source was worked out, and some stage took that for a fact. Every rule below has a room in `internal/lab/truth` that failed before it.

| Room | What was assumed | The rule |
| --- | --- | --- |
| 67100001 | A listing amid a backlog drops what waits for a match. The healer took the judge's silence for equality, and later listings kept that "proof". | Amid a backlog only descent proves a healing. |
| 68100006 | Listings didn't pass the backstop. | Each new statement of healing does. One that is only repeated doesn't, so a room with a lasting split isn't read again every ten seconds. |
| 65000239 | Only a log with a running writer may still bring a snapshot's source. | For a listing, any open log may. |
| 65000304 | A restore that may be a merge skipped the event that its log already lacked. | The earlier skip is its cause, and is named in its place. |
| 65000691 | A state that equals a peer without this fault is clear of it. | Not if the peer has the same fault from elsewhere. |
| 68000047 | A late log can give a snapshot its hole only if it shows a skip of its own. | It is enough that it went past the event with no record of it. |
| 68000191 | Only a split with a wrong side can be bypassed by a page's snapshot. | With none, either side can. |
| 68000235 | A log moved to the one that opens with its last state, though their own hashes then differ. | Such a move heals nothing. |
| 69000185 | Two voters that start blind are two voices. | They are one, unless the accused was once surely equal with them. |

**A wrong guess.** 67100001 was put down to the missing backstop. The final listing's healer already said `null`, and it was the first listing's word that had stuck. That is also why an earlier attempt, which withheld a new healing beside an unexplained difference, mended nothing. The room's healing is now `null` where `false` could be proved.

## A rollback

A replica that failed an event, rolled back and failed it again had healed, since no lineage in use held the damage.

| Option | |
| --- | --- |
| No rollback heals until the event is applied again | Not built. One rollback does remove the damage, and every such report would turn `null`. |
| `false` after a second failure | Not built. The replica's state is sound, so no damage is there. |
| `null` after a second failure | Chosen. It also overrides a listing's earlier `true`. |

The rule goes by the replica's name, so a loop that takes a new name each time isn't seen. The judge of real states has it for `misapplied`. With 2,000 attempts a verdict takes about 2 s, as before.

## Counts

A seed counts once in each scenario and aspect. Both builds got the same rooms, and no room failed that hadn't before.

```sh
go test ./internal/lab/truth -run 'TestRoomsWithHabits/./^after_' -v -rooms 250 -first 69000001
go test ./internal/lab/truth -run TestRoomsWithHabits -v -rooms 5 -first 69100001
```

| Seeds | Rooms | Wrong before | After | Misses before | After |
| --- | --- | --- | --- | --- | --- |
| Aftermaths from 68000001, which gave three of the rules | 18,841 | 6 | 2 | 95 | 95 |
| Aftermaths from 69000001, new to all but the last rule, which isn't counted | 18,858 | 4 | 2 | 75 | 74 |
| All scenarios from 69100001, likewise | 3,736 | 0 | 0 | 15 | 15 |

[The rest](bugs/rare-wrong-answers-in-small-rooms.md#open) are open, or incomplete answers.
