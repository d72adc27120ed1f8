# Leads on recorders and connectors

| Lead | Outcome | How |
| --- | --- | --- |
| A base that is declared twice | [Fixed](bugs/a-base-that-is-declared-twice-hides-a-record.md) | Ran |
| A check that `record` turns down repeats | [Fixed](bugs/checks-that-record-turns-down-repeat-for-ever.md) | Ran |
| A snapshot misses a rejected child | [Fixed](bugs/snapshot-misses-a-rejected-child.md) | Ran |
| A json0 document whose root is a list | [Fixed](bugs/sharedb-list-blames-a-healthy-server.md) | Ran |
| Node logs that lack events with no gap, after kills | Not reproduced in 30 seeds of the property test that kills hosts and `record` | Ran |
| A resent position that has expired gets neither an acknowledgement nor an error | No loss. `record` gives one error for a stretch of them, which names the first, and exits 2. | Ran |
| `record --complete` exits 0 beside a locked spool | No loss. The exit code is about its own input. The spool stays, and so does its recorder on the roll. | Read |
| A check that is asked for during an unfinished `begin` | [Fixed](bugs/unended-event-drops-every-check-with-no-gap.md) | Ran |
| A replaced Node `Log` makes no last check | Meant: its `state` may already give its successor's. | Read |
| `start: null`, or no provenance | A gap, and `onError` is told. | Read |
| `log.restore` after `recorder.close()` keeps the old cut | It no longer does. | Read |
| A failed restart of `record` drops what waited | Each such log gets a gap. | Ran its script |
| `Watch` with slow rooms misses its interval | Checks come late, and `last_checks` says so. | Read |
| `TestScripts/unread` once agreed at a load of 320 | [Fixed](bugs/writer-that-a-full-pipe-held-up-is-vouched-for.md) for stalls of up to 3 s | Ran |
| A full pipe, or writes of whole pages, may never be vouched for | [Fixed](bugs/writer-of-whole-pages-is-never-vouched-for.md) | Ran |

Those on Yjs rooms' verdicts, on a run that the nodes refuse, and on a recorder that names another's session weren't tried, and stay in [open leads](open-leads.md).
