# Splitting the store

## The problem

`store.Store` had 51 fields and 184 methods, and any method could touch any field. Fourteen files called Pebble, and the
guards against its habits reached back into the Store. A new ingest path, a stored feed, the retiring of rooms and the
merging of cold history are to be built side by side, and all would have edited that one type.

## What was done

Code was moved. No behaviour and no stored byte was changed.

| | Before | After |
| --- | --- | --- |
| Fields of `Store` | 51 | 23, most of them parts |
| Its methods, of which 51 are exported | 184 | 126 |
| Files of package `store` that call Pebble | 14 | 0, which `TestOnlyTheIndexImportsPebble` enforces |
| Sets of positions | 3 | 1 |
| Lines under `store/`, without tests | 7,720 | 8,198: imports, constructors and comments |

| Part | Holds | Needs |
| --- | --- | --- |
| `health.Latch`, `health.Space` | The first failure; the booked bytes | The disk |
| `index.Index` | Pebble | The latch |
| `commitLog` | The write-ahead log and its trimming | Pins, the index |
| `drafter` | Tips, models and chunks | The backlog, the feed |
| `roomTable` | The rooms in memory | The index, the feed, tips |
| `journal` | Notes of blocks, and the saving of rooms | The index, rooms, the feed |
| `admission` | Turns on the cores, load, holes, milestones | Rooms, the drafter, the backlog, the feed, a function that saves a room |
| `markTable`, `calls` | The order of marks' writers; calls in progress | The index; nothing |

None points back at the Store. Reading, expiry, scrubbing and erasure stay its methods: they keep almost no state, and use most parts.

| Coming work | Its files |
| --- | --- |
| Bundles | `append`, `admission`, `commitlog`, `recover`. `admit` takes bytes and a pin, so it can open a section later. |
| A stored feed | `feed`, `journal.save`, a kind in `index/keys.go` |
| Retiring logs and rooms | `runs`, `summary`, `roomtable`, `forget`, a kind in `index/keys.go` |
| Merging | `shelf*`, `entry`, `reclaim`, a line in `chores` |

## Options

- **One set of positions, or three.** All three were sorted intervals that don't touch. The pass and the store add one
  interval at a time, which `Union` would do by copying and sorting, so `history.Positions` has the pass's `Add` too.
  A holding's extents stay apart: they carry chains, gaps and restores, so they are no set.
- **An index that knows rooms and runs.** Not taken: rows are written from locked rooms, so `room`, `run` and `entry` would
  all have had to be exported. The index knows only the kinds of key, by which it splits tables and filters rows.
- **Packages for the shelf and for drafts.** Not taken. Callers change nearly every field of a block file, and drafts and rooms
  point at each other to spare cache misses, so the borders would hide nothing.
- **Go interfaces between the parts.** Not taken: each has one implementation, and some calls come once for each run of a pack.

## The cost

`experiments/storage` with `GOGC=50 GOMAXPROCS=4`, 15 s of the peak's traffic sent flat out, files on tmpfs. The two versions
took turns on an otherwise idle 32-core EPYC virtual machine, whose host had other tenants. Medians, and ranges.

| | Runs | Before | After |
| --- | --- | --- | --- |
| Ingest, CPU-ns a record | 5 | 1,636 (1,442-1,964) | 1,658 (1,409-1,932) |
| Its allocations, millions | 5 | 6.28 (6.26-6.37) | 6.29 (6.21-6.32) |
| A read anywhere meanwhile, p50 in µs | 5 | 140 (124-164) | 136 (119-153) |
| ... p99 in ms, of some 150 reads | 5 | 3.7 (3.3-7.1) | 5.0 (3.9-9.3) |
| A read at the end, p50 in ms | 5 | 1.26 (1.09-1.67) | 1.33 (1.11-1.67) |
| ... p99 in ms | 5 | 5.1 (2.8-9.3) | 5.1 (2.5-6.5) |
| `-refill` after each of those, CPU-s | 5 | 7.15 (6.33-9.33) | 8.41 (7.14-9.45) |
| Its allocations, millions | 5 | 8.43 (8.42-8.43) | 8.43 (8.42-8.43) |
| `-refill` alone, from one store, CPU-s | 10 | 7.44 (7.14-8.72) | 7.10 (6.43-8.10) |

The first refills looked 18% dearer, so they were measured again by themselves, and came out 5% cheaper. Take both for noise.
Allocations are the same. A difference of a few percent in time would not have shown.

## A flaky test on the way

`TestFloorsAreNotedOnceTheRoomThatWasTakenComesBack` failed 15 of 148 runs before any change. It gave the disk its room back at
the very instant of a pass of expiry. It lets that pass end first, and then passed 200 of 200.

## Old names and new

cfadaba has the old ones. Other files kept theirs.

| Old file | New |
| --- | --- |
| `index.go` | `index/{index,keys,read,write,damage,check}.go`, `keys.go`; `list` in `store.go` |
| `indexfs.go`, `indexcheck.go`, `indexfatal.go`, `brake.go`, `rowfilter.go` | `index/{fs,check,fatal,brake,filter}.go` |
| `store.go` | Also `open.go`, `calls.go`, `chores.go`, `condition.go`, `commitlog.go`, `health/latch.go` |
| `recover.go` | Also `open.go`, `index/damage.go` |
| `space.go` | `health/space.go`, `condition.go` |
| `append.go` | Also `admission.go`, `drafter.go` |
| `draft.go`, `tips.go`, `view.go` | Also `drafter.go` |
| `regroup.go` | Also `commitlog.go`, `drafter.go` |
| `room.go` | Also `roomtable.go`, `summary.go`; `evict` in `journal.go` |
| `claims.go`, `scrub.go`, `erase.go` | Also `meta.go`, `damage.go`, `shelf_blank.go` |
| `extend.go`, `models.go`, `passed.go`, `busy.go` | `drafter_extend.go`, `drafter_models.go`, `tips_passed.go`, `milestones.go` |
| `copy.go` | `import.go`; `adopt` and `fileImported` in `journal.go` |
| `cutoff.go`, `floornote.go`, `floor.go`, `review.go` | `floors.go`, `floors_note.go`, `expire_floors.go`, `expire_review.go` |
| `hand.go`, `location.go`, `follow.go`, `search.go` | `shelf_read.go`, `shelf_location.go`, `read_loose.go`, `read_search.go` |
| `turn.go` | `base/wait/turn.go` |

| Old name | New |
| --- | --- |
| `s.fail`, `s.failed`, `s.book` | `s.health.Fail`, `s.health.Context()`, `s.space.Book` or `BookToFree` |
| `s.enter`, `s.leave`, `s.closing` | The same in `s.calls` |
| `s.logged`, `s.wal`, `s.unflushed.Store(true)` | `s.log.write`, `s.log.wal`, `s.log.noteBypass()` |
| `s.lock`, `s.resident`; `s.save`, `s.file`; `s.seal`, `s.tips`; `s.admit` | The same in `s.rooms`; `s.journal`; `s.drafter`; `s.admission` |
| `s.index.runs`, `.rows`, `.edit`, `.floors` | `loadRuns`, `walkRows`, `editEntries`, `loadFloors` |
| `pass.Span`, `pass.Add`, `Set.Parts` | `history.Interval`, `Positions.Add`, `protocol.PartsOf` |

## Since then

Merging, short records and the stream took `Store` to 201 methods. Keepsakes have since got a type of their own, which leaves 195. Nothing else was mechanical. Expiry, erasure, reclaiming and reading each use six parts or more, so a type for one would only hold a pointer to the Store, as `merge` and `scrub` do.
