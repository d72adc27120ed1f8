# One flow controller, and a run with named states

## The problem

Five mechanisms reacted to slow saving: pace, slices and hot logs in `recorder`, and the rush and the nodes' health in `uplink`. They read the clock and shared the link's lock or the pump's goroutine, so none had a test of its own. Having one home open each record will change several of them at once.

A run had a phase and a fate, which made fifteen pairs, and 41 fields that mixed claiming, recovering and sending. Three functions both chose its next step and took it. The public `Options` had two fields of internal types, and `Stop` knew one context as a kill.

## What it is now

| Part | In `internal/send` | Its job |
| --- | --- | --- |
| `Flow` | `flow` | When a round is due, how much of a log goes, how much may be under way, and which nodes get it. No I/O and no clock. |
| `state`, `next` | `pump/state.go`, `pump/next.go` | Nine states, and a pure function from a run's situation to one action |
| `sender` | `pump/sender.go`, `pump/stream.go` | Batches and streams. It sees a run only as an `outbox` with offsets. |
| `hook` | `hook` | Opens a recorder on any destination and input, and kills one |

Every threshold is as it was. Two things were taken apart for the work to come:

- **Strain and rush.** Slices used to ask the rush whether there was an overload. Both now ask `strain`, so the rush can be deleted alone.
- **Silent and slow.** A node's lag is the greater of how long it has said nothing, and how long its last answer took. `Condition` names the two. No rule treats them differently yet.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| One law in place of five rules? | The same rules in one type | A window for each node, as raft has. Each rule answers a measured failure ([choosing nodes](choosing-nodes.md), [capacity](node-capacity.md)), and a new law would need those runs again. Not built. |
| How does `recorder.Log` hold the pump's? | By value, with a pointer back for `OnSaved` | A pointer is one more cache miss in `Append`. An alias hides the methods from `go doc`. Only `Error` is an alias, since the pump makes them. |
| How do our commands give a destination? | `recorder` leaves two functions in `hook/slot` | Any exported field or function puts an internal type in the public API. |
| Tidying in the middle of a step | Three actions of their own, after which `next` is asked again | Side effects in `next` |

**The guess that this would remove 400 lines was wrong.** Without tests and the spool, the code grew from 5,783 lines to 6,708. No mechanism went, the public package now forwards to the pump, and packed conditions became a branch for each reason.

## Is it the same?

A throwaway test gave the old code and `Flow` the same 2 million random events on a fake clock, over 1,000 maps of two to six nodes, with zones and draining nodes. Every plan, slice, stream and round's time was equal; 285,000 of the plans used a spare, and 113,000 backlogs were sliced. One limit differs on purpose: a run that isn't sliced may take 4 MiB plus its own 320 bytes, where it could take 4 MiB.

`next` had no such twin. It rests on its table, the recorder's tests under the race detector, and the fault simulation's quick share.

**Overload.** Three nodes shared one core, with their data in memory and no sweeper. The load was `bench load --senders 20 --rooms 1500 --workers 4 --rate 240000 --duration 30s --spool-bytes 20000000`, from the new and the old recorders in turn.

| | Before | After |
| --- | --- | --- |
| Thousands saved a second | 185, 180, 119 | 197, 214, 165 |
| Acknowledgement p99, s | 11.4, 11.0, 20.5 | 11.5, 5.4, 11.1 |
| Senders and generator, CPU-s a million | 9.7, 10.6, 12.3 | 10.6, 10.4, 10.9 |
| Read back | All as sent | All as sent |

The machine had 32 cores and a load average over 100. Three earlier pairs saved 140, 115 and 136 before, and 122, 180 and 216 after. So this shows no collapse and no loss. It is too noisy to show a gain, or a cost of a tenth.

Those earlier pairs aren't in the table because their new side had an older benchmark, which took a read that stops at `source.ReadBytes` for missing records. That failed two of them, and at a lower rate the old recorder too.
