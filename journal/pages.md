# From a page to its event

## The problem

`--hash` used to explain two hashes after a verdict on the whole room. In a fleet that deploys and resyncs, the room's earliest split is seldom the page's. `bench week --days 2 --boards 30` on the released verdict, with the hashes found but not used: of 126 pages, 44 (pod names) and 49 (stable names) got their event, and the rest another incident's, `content` for a cascade, or nothing that lasts.

So the hashes are found first and become the question. The explanation, which brought both replicas to two constructed cuts to tell "behind" from "diverged", is gone: `alert.meaning` is read off the verdict, and can't contradict it.

## Finding the places

| Choice | Rejected | Why |
| --- | --- | --- |
| Read each log outward until it can't give a nearer place | Stop at the first pair found, as before | The answer depended on the size of a read and the order of the logs. A test holds it to a plain scan. |
| Prefer two replicas | The newest place of each, whatever it is | After a resync the good hash's newest place is on the bad replica, and the page would be about one replica. |
| Pass over state hashes after a gap | Match them, as `cat` prints them | An event that changes nothing after a gap repeats the page's hash, and that newer place would refuse a page whose lineage is whole. |
| Stride over saved positions | Stride over positions | One jump to position 2^60 never ended. |

The week's first run gave exit 2, "no such room", for pages raised milliseconds after a board was loaded. Nothing tells of a log before it is opened, so a search that fails on a cluster waits a second, and looks again if a log has appeared. Waiting the whole 10 s that capture may lag would make each typing mistake cost that.

## A hash that recurs

The newest place of a hash [wasn't the page's](bugs/recurring-hash-moves-a-page-to-a-later-state.md) about once in 700 of the week's pages, since half of them are followed by a resync.

| Option | Result |
| --- | --- |
| Have the benchmark give `--around` | Not built. It leaves the trap for on-call, and in three of five failures the two places are adjacent records, which no rough time parts. |
| Prefer the same events | By the boards' records, it mends seeds 72 and 9101. In 9102 and 9103 both places have the same events. |
| Also prefer a computed state to a loaded one | Mends all five, but is a guess: the page may have come after the resync. |
| Refuse as `undecided` where two pairs lead to different events | Not built. Each answer is a proved split or lag of the places that it names, so a refusal would only hide both. |
| **Answer for the likeliest, and give the others first** | Chosen. It takes a verdict for each pair, six at most. A hash with no replica lies on every sound one, so pairs that only change the peer of a blamed state are counted, not judged. |
| Seek every place in the whole history | Not built. Hashes have no index, so each page would cost a scan. The search goes back past the older hash's newest place, which it had to reach on one log anyway, and the report says where it stopped. |

The others' commands needed `--hash REPLICA:POS=HASH`: one `--around` can't pick two places, and records may share a time.

With the rule, seeds 9101 to 9103 pass with stable names, and 72 with pod names, though that had also passed once without it. New seeds 7301 to 7304, with both kinds of name, had 5,592 pages: 5,544 right, none wrong, and 47 refused with records lost. One more was refused as `unflushed`, at a state that lagged at its log's end. Each was run once, on a busy machine, so the rule's cost in time wasn't measured. The week seals nothing, so it doesn't price [a seal's trace](unheard-runs.md#a-run-whose-recorder-is-sealed).

## Suggestions after a refusal

The command line used to work out the whole ranges around gaps by itself, oldest first, and so led to an `agree` from before the incident. The verdict has to find a whole range for its lead anyway, so that one is the suggestion.

## Rooms that are large in one dimension

`bench limits`, four cores of a shared 32-core machine, one run each. I expected recording to be the trouble with holes, from the checkpoints. It wasn't: they thin out as the cut grows, and 500,000 holes take 4.6 s and 183 MB. These were:

| What | Cause | Now |
| --- | --- | --- |
| `cat` in gaps | For each gap: a scan of all gaps, a walk from the last checkpoint, and a search for the next. Gaps that cover the multiples of 1,024 leave no checkpoints. | The hash is carried over a gap that the recorder declared. 0.27 s for 10,000, and 0.5 s for 20,000. |
| `show`, 20,000 gaps: over 10 s | A search in each life | Cuts only grow across gaps, so the lives are bisected: 0.65 s |
| `export`, 20,000 gaps: over 10 s | The set of wanted positions was rebuilt for each block | 0.5 s |
| Filling a hole | It moved all the origin's later holes | Pages of 512 |
| A cut at a position | All records since the checkpoint were held at once, and with holes that is up to half the log | Read in steps |
| A verdict on a million events in a folder: 1.24 GB | A bulk load's blocks held some 50,000 records, and were decoded and kept for each read of 8,192 | Blocks of 8,192 at most: 0.98 GB |
| The same | The collector let the heap double, its untouched floor of 256 MB included | It is paced past 640 MB: 0.66 GB, in the same time |
| The recorder's memory | 16 bytes a hole, without end | A limit of 2^21 origins and holes |

A folder that resolved all the room's runs for each read made `cat` quadratic again: 7.3 s for 2,000 gaps. It now keeps the last resolution, and plans a read from the gaps in its own range: 0.08 s.

Not mended: a recorder sends one run of a log at a time, and a gap ends a run, so each gap costs a round trip: 0.8 ms on a local folder, 8.8 s for 10,000 and 16 s for 20,000.

## Judging the week

The judge knows only real states: each replica also applies every event to a state with no faults, and notes which event first made a key differ from that. A card gets at most one glitch. With two, the first may be overwritten and yet count as unhealed, because no match lay between them, and the judge would need the verdict's own definition to tell.

`bench week` with seed 1, once the verdict took the two states: of 711 pages, all got their event with stable names. With pod names 707 did, and 4 rested on a killed pod's lost records; over three runs that was 4 to 53, by the moment of the kills. A command took 0.2 s at the median. On its way the week found a cascade missed after a concurrent comment, which shows only in a replay on all the stretch's keys.

At first the judge wanted the very replica on which the damage had arisen. But a snapshot taken before its log is open has no `from`, and two replicas of the bad build hold the same state, so either is a source by the contract. It now takes any replica that really got that event wrong.
