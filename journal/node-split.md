# Splitting the node

## The problem

`capture/node` was 40 files behind a hand-kept index. The roll's file and repair's rounds embedded `*Node`, and any file
could write any part's fields. A new path for packs, cheap openings, automatic seals, zones for readers and a stored feed
are next, and would all have met there.

| | Before | After |
| --- | --- | --- |
| `node`: files, lines, methods of `Node` | 40, 5,851, 95 | 18, 1,596, 48 |
| `liveness`, `diskid`, `repair`: lines | | 1,586, 779, 1,952 |
| `internal/{calls,holdings,leisure,meta}`: lines | | 451 |

The whole grew by 500 lines: options, interfaces, package comments and imports. No part imports the node, and only
`repair` imports another, for one error of `diskid`.

## Choices

- **Shared helpers have small packages.** The plan had `leisure` in `repair`. But packs note the pressure, and sweepers'
  reads and the search for silent logs pass its gates, so all would have imported `repair`.
- **The standing stays in `node`,** and still points back at it. It is the policy that joins the parts. Repair reports to
  it through an interface of seven methods.
- **The survey and damage went with repair,** since the survey drives the hand-off and the rounds mend the damage.
- **One order changed.** A status read the count of strays and then the map that it was for, so it could pair a new map
  with an old count. It reads the map first. That was found by reading, and has no test.

## The tests' time

They took 317 s on four threads, and 490 s of CPU. Nearly all let a cluster idle for minutes of a fake clock, one test
after another.

| Tried | Result |
| --- | --- |
| Looking for a hot spot | None: repair's idle rounds are 17%, and the rest is TLS, timers and the scheduler. Longer intervals would test another system. |
| `t.Parallel` | Not run: Pebble's pools would carry channels between `synctest` bubbles. |
| `GOGC=400`, on six tests | 31 s of CPU became 28. Not taken. |
| One thread for four, on those | 60 s of CPU became 31. Not taken, since goroutines would never run at once. |
| A process for each test, with two threads (`main_test.go`) | 132 s with four at once, and 372 s of CPU; 83 s with sixteen. Taken. |

Each is one run, on 32 cores under a load of 80 to 160, so the times are rough. The longest test takes 16 s of CPU.

## Where each file went

| Was | Is |
| --- | --- |
| `vouch.go` | `liveness/{vouch,roll,freshness}.go`; the node's part of the reply is in `recorders.go` |
| `roll.go`, `rollcopy.go`, `rollfile.go`, `heard.go` | `liveness/{attendance,peers,file,freshness}.go`, in that order |
| `rollcall.go`, `muster.go`, `hangup.go`, `silence.go` | The same in `liveness` |
| `owner.go` | `diskid/{owner,birth}.go` |
| `unnamed.go`, `wear.go`, `stamp.go` | The same in `diskid`; the keys, `loadMeta` and `saveMeta` are `internal/meta` |
| `incarnation.go` | `diskid/{incarnation,witness}.go`, `acknowledge.go`, `peers.go` |
| `repair.go` | `repair/round.go`; `ask` is in `internal/calls` |
| `compare.go`, `copy.go`, `copier.go`, `floors.go`, `turn.go`, `serve.go`, `handoff.go`, `lack.go`, `summary.go`, `damage.go` | The same in `repair`; `coverage` is in `internal/holdings/parts.go` |
| `upkeep.go` | `repair/survey.go`; `horizon` is in `expiry.go` |
| `standing.go` | The same; `term`, `progress` and `groups` are in `repair/progress.go` |
| `leisure.go`, `holding.go` | `internal/leisure`, `internal/holdings/{holdings,claims}.go` |
| `write.go` | `append.go`, `opening.go`, `claims.go`, `marks.go` |
| `read.go` | `read.go`, `head.go`, `marks.go`; `Changed` is in `internal/holdings/feed.go` |
| `zones.go` | `append_zones.go` |

Of the names, `vouches` is `liveness.Roll`, `leisure` is `leisure.Gate`, `peerPatience` is `calls.Patience` and
`n.holding` is `n.rooms.Holding`.

## The knock

`knock.go` put a recorder that speaks another protocol on the roll, by its address. cfadaba and all later programs speak
`splitpoint/3` and differ by levels, so it served only older ones. It went, with `wire.Server.OnOtherProtocol`, its four
tests and one case of a fifth.

- A recorder older than cfadaba is now a server that has never reached a node: `bisect` may agree over what waits in its
  spool. Stop such recorders before upgrading the nodes, or upgrade to cfadaba first.
- The roll's file is as it was. An address that cfadaba has put there is an ordinary absent recorder, which
  `seal --silent-for` excuses, and a successor doesn't.
- `RollReply.OtherVersion` stays, and readers obey a node of cfadaba that sets it.
- A restarted node held back its roll calls for 1.5 s, in case of a knock. That wait went too.
