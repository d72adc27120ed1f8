# The local folder

## The problem

`--local FOLDER` has one writer and any number of reader processes, and any damage to it must end in a refusal that names
the range. The obvious way was to run a node's store in the process. That fails twice. Pebble locks its folder, and a
reader can't see the writer's memory, where the newest records are. And a node may lose the end of its log unnoticed,
because its peers will tell it; a folder has no peers.

## Why three files

An append-only file can't show that it was shortened: a cut at a commit's edge looks like a shorter history, and a cut
inside one like a torn write.

| Option (on paper) | Why not |
| --- | --- |
| One file, with a closing record | Cut just after an earlier close, it passes for a complete log, and `agree` would be false. |
| Blocks, and a summary replaced at each commit | Rewrites every log's entry at each commit, and takes four fsyncs. |
| Two files that witness each other | Whichever is written last has an end that nothing witnesses. |
| **Blocks, a catalog, and one sector that says how long the catalog is** | Chosen. |

The sector is a lower bound, so it needs no fsync of its own, and a commit takes two. The catalog repeats each block's
ranges, so a rotten or missing block is named exactly although its own header is gone. The tests flip every byte of each
file, cut it at every length and delete it.

Since the writer takes only what continues a log, nothing in a folder is ever superseded, and it needs none of the
cluster's rules about runs.

## Freshness without a socket

A reader may have no right to write to the folder, so it can't poke the writer. Instead the writer vouches ten times a
second, and a reader waits for two: the first may answer a token from before the query. A lock on the folder tells a
dead writer from a paused one.

| `bisect` on 3,000 records (shared machine) | Outcome | Time |
| --- | --- | --- |
| Writer idle for 12 s | `agree` | 0.19 s |
| Writer paused | `unflushed` | 5.0 s |
| Writer killed | `unflushed` | 0.03 s |

## The cost

Nothing is regrouped: each batch makes a block for each of its rooms. With `GOMAXPROCS=1` at a load average near 100,
900,000 lines of one room took 4.0 s and 10.5 bytes a record; the same number over 2,000 rooms took 7.7 s and 43 bytes.
