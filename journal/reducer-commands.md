# Running a reducer as a command

The protocol says that a command answers each line "in order, until its input ends". It doesn't say that the command flushes, and the plainest Python, jq or Go program doesn't when its output is a pipe. Replay needs each answer before it can ask the next question, so a plain pipe deadlocks on the first reducer that most people would write.

## A command that doesn't flush

From outside, a command that holds its answer back looks just like one that is slow.

| Option | Outcome |
| --- | --- |
| Time out, and tell the user to flush | Fails a command that keeps the protocol. |
| Give it a pseudo-terminal | Not built. It helps only programs that ask `isatty`, and jq then colours its answers. |
| Pad the input with repeats until its buffer spills | Not built. It multiplies the reducer calls that `replayed` must count, and fails on a command that reads everything first. |
| Race a second copy whose input is closed | Not built. It repeats one call, and decides once from one timing. |
| **After a short wait, close that copy's input** | Chosen. Every command then flushes, no request is sent twice, and a wrong guess costs only time. |

A slow starter is taken for one that doesn't flush, so requests 4, 16, 64 and so on wait again, on a copy that has had time to start. `PYTHONUNBUFFERED=1` is set for the command, which moves the commonest case to the fast path.

Closing the input costs a process for each event, so spare copies are started ahead. `go test ./reducer/process -run xx -bench . -benchtime 300x -cpu 6`, one caller, start-up included, on a shared 32-core machine at a load of about 40:

| Command | Flushing | Not flushing, with spares | Without spares |
| --- | --- | --- | --- |
| Python 3 | 0.33 ms | 29 ms | 88 ms |
| jq 1.6 | 0.19 ms | 9 ms | 34 ms |

The last column is `release` with its loop of spares taken out. Spares gain 3 to 4 times, and not flushing still costs 50 to 90 times, so after 16 such events the program says so on standard error.

## One request for each copy

One process with many requests in flight would need a queue of waiters, and a crash couldn't be tied to its event. Up to eight copies with one request each need neither. The cost is a pipe round trip for each event.

## Batches

That round trip cost twice as much as the replay. So one caller may write up to 128 requests to a copy before it reads their answers. The protocol is the same. A batch that fails is asked again one event at a time, which ties the failure to its event, and no batch is tried for ten minutes.

A stretch's replays depend on each other, but stretches don't. So the sieve's and the screen's tasks are coroutines, which each run until they need a replay.

An unswept `bisect` of 200,000 events through `kv.py`, one run each on five busy cores, with equal reports:

| | s | CPU-s, with Python's | Replays |
| --- | --- | --- | --- |
| Rounds | 15.3 | 22.0 | 176,539 |
| Sieves, which keep all copies at work | 12.4 | 18.0 | 182,105 |
| Batches too | 5.5 | 8.4 | 182,109 |

These still go one at a time: the judge's own replays, orders across damaged keys that share events, and all of `--build-cmd`.

## Never a culprit

Answers carry no id, so one stray line would shift every later answer onto the wrong event. A second line in the buffer fails the request at once, and `Close` checks that nothing more comes and that the exit code is 0. `bisect` prints nothing until then.

`{"error":...}` is an error and not a rejection. A rejection counts as a failure to reproduce a record, and a catch-all handler that answered with one could turn its own bug into a verdict. Rejecting takes the deliberate `{"rejected":...}`.

## A key left out of `after`

It could mean removed or unchanged. Scripts that return only what they wrote are common, `null` already says removed, and the Go interface starts `After` equal to `Before`. So it means unchanged.
