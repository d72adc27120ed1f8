# Taking the sweeper's driver out of the verdict

**The problem.** The sweeper's room embedded the query's `input`, so 2,500 lines of driver could reach every stage, and the stages asked in eleven places whether a sweeper was calling. The sweeper is next to stream blocks and visit a room only on an alarm, and that couldn't be built without editing the verdict.

| Option | Outcome |
| --- | --- |
| Move every file named `sweep` | Rejected by reading. Choosing what to list uses findings, sightings, the gate, the healer and the describer, so most of the verdict would have been exported. |
| Move only the pool of rooms and the workspace | Rejected: following logs, passing and saving are just what will change. |
| Move what reads, waits and saves, and leave the listing as a stage | Chosen |

**What was built.** Package `visit` has the pass between visits, the marks, the memory and the waits. It holds a `verdict.Watch`. A listing gets an `Occasion`: a copy of the pass, and a `Driver` with the clock, fresh heads and the roll. What both drivers need of a book or a forest went to `marks` and `lineage`.

The eleven questions had three reasons, which are now the `terms` of a driver. Two needed no flag: the sweeper counts gaps itself, and each driver says how far names are learned.

| Term | Asked by |
| --- | --- |
| `asRead`: no recorder is waited for, and a gap only ends a lineage | Late parents, the backstop, one premise, the measure |
| `thrifty`: no guess is fetched, and no write-up refined | Two prefetches, two searches |
| `ownsBook`: the caller saves the book | Preludes, the sound part of a guessed source |

**What wasn't done.**

- To let a query note a guessed source's sound part too would have removed one use of `ownsBook`. But it also stores the forest's links, which a query's second measure would then take over from an older head.
- `listingGate` is gone, but not wholly into the gate. The rules for later splits are (`gate_later.go`). Whether a split outlasts all before it needs the healer, which comes after the gate, so the listing passes that question in.
- The driver's tests stay in `verdict`, whose rooms and helpers they share with a hundred other files.

**A trap for the next change.** Queries read the stored listing too, for the ages of holes and the last checks of drifts. So `verdict.Listed` is part of the marks' format, and only `visit`'s own fields beside it are free.
