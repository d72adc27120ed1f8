# What `record` may say about its input

`record` speaks for its writer twice: closing a log says that nothing follows, and vouching says that nothing is waiting.
It knew neither. A killed Yjs server got `agree` on 191 of 3,002 events, and a split that lay in the pipe got `agree` too.

## Vouching

The recorder's barrier marked what had been appended, so bytes in the pipe and in the reader's buffer were invisible to it.
Now it first asks the host to catch up, and until then tells the nodes that every partition is behind.

| When is the input drained? | Outcome |
| --- | --- |
| Once as many bytes as `FIONREAD` showed are parsed | Not built. A writer that is blocked on a full pipe has more, and the split may be in that part. |
| Once the pipe is empty at a line's end | Not built. A writer with block buffering hardly ever stops at one. |
| Once it was found empty four times, 2 ms apart, and the line that had begun by then is done | Right in all trials, but a blocked writer has only 8 ms to wake, and every query pays them. |
| The same, but once at first sight, or for 100 ms in all after a read of 4 KiB or more | Kept. |

The trial stops `record`, writes 1,500 lines and then a split from a core that four other processes keep busy, starts `bisect`, and
continues `record`. The released program said `agree` in 16 of 20. Neither of the last two rules did in 40. I expected the first of
them to fail there and it didn't, so the longer wait rests on reasoning only. Emptiness is sampled, not timed, since a stopped process
would count its stop as time spent waiting. What a writer keeps in its own buffers, no rule can see.

An input that has ended is never drained. Otherwise a query could get `agree` in the moment between a writer's death and `record`'s exit.
Reading 600,000 lines from a pipe took 2.0-2.2 s before, and 2.0-2.3 s after.

## A bad line

Which log lost it? The parser stops at the first fault, and writers that sort their keys put `room` last. So a second, lenient scan follows
only strings and brackets, in constant memory, which also serves for a line of any length. It is not believed if the line may be two:
one cut short, and the next.

A log that may have lost its last line must not be vouched for either. Leaving out its partition would have been no new code, but after
one stray line a recorder with 10,000 idle logs would leave out nearly all 4,096. So each such log is stopped by itself, and reopened by
its next line. That is put off until the next vouch: a writer that mixes its debug output into the pipe would otherwise reopen every log
for every line.

A position that comes again with other content ends its log until a restore. Going on would join a renumbered history to the old one,
and report the seam as a drift. A line in which the input ends makes no gap, since a gap is for ever and its writer may send it again.
