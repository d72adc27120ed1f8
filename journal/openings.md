# Openings

## The problem

A fleet's day opens and closes 800 logs a second. Each took 26 calls and 4.5 ms of the nodes' CPU: a coordinator's two polls, a call for the tail, and three declarations, for the base, the first restore and the close. A slow opening was repeated on a second and a third coordinator, so an overload fed on itself.

The roofline is six claims, an opening and a close on three homes: about 0.2 ms.

## What each change gained

Single runs on four shared cores, with three nodes, 60 real recorders and 230 openings a second. The host's speed varies by a third, so trust the counts first. Calls include the sweeper's and the packs.

```sh
splitpoint bench day --rate 3000 --rooms 3000 --servers 60 --loads 30 --checks 0 --storm 0 --pages 0 --sick 0 \
  --deploy 120s --node-down=false --duration 20s --warm-up 3s --packed 0
```

| After | Calls a second | Openings' cores | Frames between nodes | An opening and a close | Acknowledgements, p99 |
| --- | --- | --- | --- | --- | --- |
| Nothing | 9,400 | 0.35 | 0.20 | 3.1 ms | 120 ms |
| Shared polls, no needless hedge, the sweeper's beat | 7,300 | 0.23 | 0.10 | 1.7 ms | 130 ms |
| Riders | 5,100 | 0.11 | 0.01 | 0.52 ms | 240 ms |
| Claims saved at the trim | 5,100 | 0.08 | 0.01 | 0.29 ms | 230 ms |

On 32 quiet cores, with `splitpoint bench day --scale 0.5 --duration 24s --warm-up 6s --storm 0 --node-down=false`, two runs each, in turn. Both sides have the shared polls. 98968dba took 1.9 ms in a like run.

| | Calls a second | An opening and a close | Real recorders' acknowledgements: median | p99, by quarter | Longest |
| --- | --- | --- | --- | --- | --- |
| Coordinators | 19,300; 18,700 | 1.24 ms; 0.94 ms | 73–104 ms | 274–298 ms, and one of 811 | 1.2 s |
| Riders, and claims saved at the trim | 15,500; 15,200 | 0.39 ms; 0.44 ms | 112–146 ms | 293–428 ms, and one of 1,194 | 1.4 s |

The median rises since each coordinated call had brought a round forward. The quarter that misses is the same on both sides. Nearly every quarter now has a wait of about a second, where most had under half of one. That is likely a move, whose run waits for a close and then takes its three rounds.

`bench fleet` with 60,000 rooms, 400 servers and 50,000 records a second now reaches the end of its day. It was stopped after 190 s, while it waited for the last incidents to end.

## Coordinators

**No needless hedge.** A recorder asks a second coordinator only once it has waited eight times as long as packs do at the quickest other node. With 100 ms of queue on every node, an opening takes one call where it took three. It changes nothing below overload. In a prototype's deploy of 400 recorders it took the p99 from 25 s and rising to 2.9 s, together with a variant that gave any prompt node a second. That variant lets a paused node add more than 100 ms to a wait, and was dropped.

**Shared polls.** A coordinator that gets 40 calls a second puts them on a ferry every 25 ms. The prototype's beat of 50 ms left no room under the recorder's patience of 60 ms, and it had one ferry for each poll of an opening. Here one crossing makes both polls and asks for the tails. Nothing that reads records goes by ferry, nor any claim that a node might refuse, since all would wait or fail with it.

**The sweeper's beat** is no part of openings, but has the same cause: a small message costs more in system calls than in work. A prototype measured 47% less CPU for a busy sweeper's calls. The run above has too few of them to show it.

## Riders

The rules are in `internal/cluster/protocol/riders.go`. These designs lost on paper:

| Design | Why not |
| --- | --- |
| The first records go with the opening | Their chain starts from the base, which only the homes know. A guess of "new" that reaches one stale home leaves records there which contradict their run for good. |
| Each home writes the base that it sees | Claims merge by taking the highest base. A home that is heard late could change the base under saved records. |
| Claim first, if the home sees nothing later, and declare the base next | One stale home takes a claim that the others refuse. A coordinator then finds the run's tag, and places it before a later run without marking it late. It is also three claims for a run. |
| Riders as calls of their own | Nine calls for a run, where the ferry takes four. |
| Retries, and spares that answer for homes | A second protocol to get right. One try, and then the old way, keeps all rare cases in code that the fault simulation has long had. |

So the recorder looks, and then claims the run with the base that most homes gave it. Nobody else ever proposes a base for a live run. If the claim's answers show that a run came in between, or are too few, a coordinator saves the claim as a late one, and the recorder keeps its base. Readers then move the run, as they do after any run that nobody knew of.

**A wrong guess: spares need no claims.** Riders first went only to homes, and 545 fault schedules passed. But a spare asks the homes about a late tail only if it knows of a later run, and would otherwise acknowledge records that no reader is shown. The test of that gave its own positions, so it took no riders. Claims now go to all candidates.

**The first restore** had a declaration of its own, which is needed only once that restore has expired. A node now notes it then.

**A close carries no checkpoint.** That would have been a new format of claims, and a cut in each for good. Instead a run's first record has a checkpoint, so each home works out the tail from its own records: 0.03 ms an opening in the run above.

**A long log.** Past 16 runs a home looks only at the last, which lies past all others if it counts its positions and has records. If that run has been moved, the next is moved alike, and stays so until a coordinator opens the log. One does once half of the runs have expired, since only it names those that are spent. A room that isn't in memory is still read whole from the index, and written whole.

**Cost.** A run's first record waited two more rounds, and [now waits one](the-days-tail.md). An early round for each rider would cut all other logs' records short, and cost more in packs than riders save.

**What may still go wrong.** A recorder dies with its claim on one node, which the next recorder's coordinator doesn't hear, and meanwhile a run with a time in the future has opened the log. The dead run then asks for another epoch, and its first claim stays open: the room is refused as `gap` until that is sealed. It takes wrong clocks on most nodes.

## Claims saved at the trim

Each claim wrote all of its room's runs to the index, and a load brings eight. Now only a room's first does, and the write-ahead log has the others until its next trim. A prototype saw no gain in the total, while polls still hid it. With riders it was a quarter of what was left.

## Tried, and left out

One run each of `bench day --scale 0.012 --loads 1000 --storm 15000 --duration 20s`, on three shared cores. The two were applied together, since they show in different lines.

| Change | Gain | Why it is out |
| --- | --- | --- |
| A sweeper doesn't save a room of under 2,048 events for having opened it, and asks for no checkpoint of a short log | 9% fewer calls, and 0.20 cores for the sweeper's calls in place of 0.23. That is within the host's noise. | So small a gain needs more runs, and the answers weren't compared. |
| Kept incidents go through the write-ahead log, with no flush of the index | The index takes 0.01 cores in a storm in place of 0.04, and is 8% smaller | By reasoning, a case that is dropped would stay in the log's spare files. To shed those takes a flush of all drafts, which would cost more each hour than storms gain. |

## Not built

**Tokens in packs' replies, and echoes in packs.** At half the day, vouch calls take about 0.03 of the nodes' 6.3 cores. Another 0.19 is the watch for silent logs, which goes over changed rooms and is the thing to mend. A quiet recorder would also still need its open call, by which a node pokes it. The envelope of riders can carry both: a token in each `RidersReply`, and the echo with the next round.

**Openings by number** still go to a coordinator. A run by number needn't lie past the earlier ones, so the last one stands for all only where the homes see that it does.
