# One way to read a room

A room changes while it is read: records expire, a late tail moves them, a roll call brings a run. Each reader had its own loop for that, with limits of 8, 4 and 4 tries, and five commands had none. A page's loop and its refusals lay in `cli`, where no other caller could use them.

## How the readers differed

| | `bisect` | A page | `export` | `cat`, `replay`, `state`, `diff`, `show` | Meant? |
| --- | --- | --- | --- | --- | --- |
| Records move | 8 tries | 4 | 4 | 1 | No |
| Records expire | 8 tries, also if they had gone before it began | 1 for the search | 2 | 1 | No |
| After expiry | | | Copies the newest first | `cat` goes on, and names what it skipped | Yes: `View.Outrun`, `View.Commit` |
| An unknown replica | Roll call | Exit 2 | Roll call, in `cli` | Roll call | No |
| Other failures that call the roll | One replica, a torn seam, all expired | | | | Yes: `Request.MayBeUnheard` |
| Begins again within 10 s, for | A newcomer, if the try ended in time | | A late parent, if the try began in time | | What for is (`ErrPremature`). The two clocks weren't. |
| Waits for a flush | Unless the sweeper has a split | Of the logs that may hold a hash | Of all | Only if a bound reaches past the end, or an event is lacking | Yes |
| Silence that refuses | By the records' hints | By a copy of one hint, without its exception | None: it is stored | By the bound | The ranks are. The lost exception wasn't. |

## Options

1. **`Read` opens the room and reads the bounds too,** with options for whose flush and what silence. Not built. Both depend on what the work finds, so each option would be a callback with one user.
2. **`View` is a `source.Source`.** Not built: readers ask a source whether it can call a roll or muster, and a wrapper hides that.
3. **`Read` owns the loop, and the work says by its error why it should run again.** Chosen. There is one limit of tries (8), one grace (10 s) and one limit of roll calls (6).

These stay outside the loop:

- A verdict's wait for a late parent keeps its range. Beginning again would never end in a busy room, which always has a new hole.
- A search's second for a replica that has just loaded compares heads first, to spare a second search of the whole history.
- The sweeper never waits, and its second try drops state.
- `Room.Heard`, a lead's roll call and an export's stored one begin nothing again.
- A page's search and verdicts are reads of their own inside the page's. One that runs out of tries is a refusal.

## Results

The review expected 400 lines fewer. The move added 605 and removed 405: the page's code moved and didn't shrink, and the loops were short.

The move alone, against its base, with `replayed` and `bytes_read` left out: all 9,059 JSON reports of `TestNewRooms -rooms 3` are equal. So are the output and exit code of 1,400 commands (600 pages, `cat`, `state`, `diff`) on 200 of those rooms. None of them changes during a read. Where a room does, the move itself gives pages and exports 8 tries, has a search begin again after expiry, and lets a newcomer be awaited after a roll call.

Expiry counts as overtaking only if it has passed the try's first head. Trying again on any `expired`, as `bisect` did, would have `state` read every room older than its retention eight times.

## What `bench week` showed

| Page | Cause | Rule |
| --- | --- | --- |
| Seed 43, board 18: "the log was rearranged" | A server that has just died is live in a plain head and silent in a fresh one. The wait for a parent took that for a change, on all 8 tries. This was reproduced in a test; the week didn't repeat it. Wrapping the error as `unavailable` had only made it a needless refusal. | A log that has overtaken a try is live in later heads only if its recorder answers. |
| Seed 43, board 22: `unflushed` | The room was unloaded right after a dropped event, while a killed pod was unsealed. | The search shares the verdict's exception for logs that closed together, and lists `unheard`. |
| Seed 43, board 39: `unflushed` | The lagging replica closed while its peer went on. That hints at a move. | It stays refused, unless the peer also closes within 10 s, as it soon does in the week's short hours. The refusal gives an `--around` command that answers. |
| Seed 72, board 23: `unflushed` | Unknown. It didn't recur in three weeks, one of them before these rules. | |
| Seed 72, pod board 33: counted wrong | A vote was applied twice, a resync undid it, and the next event gave the paged hash again. A hash means its newest place, so the answer is that the peer lacks that event. The base says the same. With `--around` at the page's time the duplicate is named. | None. The benchmark gives no time, and its judge expects the older place. |

| Seed, names | Before: right, wrong, refused with all saved | After |
| --- | --- | --- |
| 43, pod | 719, 0, 2 and 728, 0, 2 | 729, 0, 0 |
| 43, stable | 732, 0, 0 | 732, 0, 0 |
| 72, pod | Not run | 697, **1**, 0 |
| 72, stable | 714, 0, 0 | 714, 0, 0 |

The other pages were refused for records that a killed pod had lost. The machine was loaded, and a seed doesn't fix the timing.
