# A change that is meant

## The problem

One added field sent 30 pages for ten rooms, and put the sweepers minutes behind. Nothing could say that it was intended.

## Where an expectation acts

| Option | Why not |
| --- | --- |
| Filter the posts | A later fault in the same key joins the same incident, and only an incident's first split is listed. It would never page. |
| Take the path out of every record | Checkpoints, checks and restores state hashes of the real values, and `bisect` resumes from the marks. |
| Have the judge drop expected splits | The marks would lack them, so `bisect --since` would change with an expectation. |
| **Set them aside in the listing** | Chosen. The marks are untouched, and the first unexpected split of an incident is listed. |

Only the last was built. It left two holes, both found by tests:

- **Masking.** With one build's reducer, a fault on the other build's peer makes both records wrong from different inputs, which the judge takes as shared. So a listing holds the values of such keys against each other, and posts a suspect if they differ elsewhere. That missed [a fault that healed between two listings](bugs/expected-split-masks-a-fault-that-heals.md), so each event's records are now compared as well. With each build's reducer nothing is masked.
- **A rule that excused too much.** Two old replicas may differ by what a new one left, so at first any difference of their inputs at the path let a rule apply. An expectation of `*` for a build that had never run then silenced a real fault. Now that build must have begun the incident.

An expectation goes on explaining the records from before its end. Otherwise its end would page every room at once.

## Where it is stored

The signed map would have cost nothing to build, but only an admin can change it, and a deploy's script shouldn't hold that key. So each node keeps the short list, a quorum saves and reads, and repair copies it. A sweeper asks three times a second, and never lists by an answer over a second old. `expect` waits that second out, so a deploy may follow it at once.

## What it costs

Replays of a sweeper for each event, in a room of three replicas that are replaced 200 events apart:

| | With one reducer | With each build's |
| --- | --- | --- |
| Before | 69 to 83 | 90 to 115 |
| No contrast of builds on a key that differs already, and no second replay of a record known wrong | 28 to 33 | 23 to 28 |
| And a record's replay kept from one listing to the next | 10 to 17 | 3 to 9 |

Keeping replays from all matches was tried first. Pairs are judged side by side, so the count of replays then depended on the cores, and a test caught that. A `bisect` of the adopter's 100 events takes 1,835 replays, against 3,893.

On a cluster that shared four cores with its load, 2,000 rooms all split on purpose at 4,000 events a second, with a Python reducer. One run each:

| | Healthy | Each build's reducer | One reducer |
| --- | --- | --- | --- |
| Sweepers' lag | 5 to 10 s | 5 to 10 s | 10 to 14 s |
| Planted faults posted, and within | 8 of 8, 8 s | 8 of 8, 10 s | 5 of 5, 9 s |
| Other posts | 0 | 0 | 0 |
| Replays an event | Next to none | 2.2 | 3.2 |
| Sweepers' CPU an event, without the reducer's | 12 µs | 145 µs | 190 µs |

That missed the target: 250,000 events a second would take about 35 cores of sweepers. A room that listed anything left the stream for visits, at 3 ms each.

## Keeping such rooms in the stream

The stream now hashes values without the expected paths, from when a rule's build runs beside another until the logs are equal again. So a rule for a build that never ran hides nothing. What lies at the path is still compared between logs of one build that have once held the same value there: a tag goes from each value to the next.

With `tools/rollout`, 2,000 rooms at 4,000 events a second and a Go command for both builds, on four shared cores:

| | Sweeper's CPU an event | Lag |
| --- | --- | --- |
| Before the deploy | 6.5 µs | 8 s |
| All rooms split as expected | 10 to 12 µs | 10 s |

The deploy itself took 1.3 visits and 7 ms a room. All 2,000 were listed as expected, and four planted faults within 3 to 11 s.

What went wrong on the way:

- **A visit every five minutes**, as any listed room gets to renew its report, was kept at first. All 2,000 came due together, took 20 s of CPU in each 20 s, and grew the sweeper to 5.9 GB. The report is now renewed with no visit.
- **Batches were expected to make visits cheap.** One visit for 600 events still takes 95 µs an event, two fifths of it clearing fresh memory, since each event is a split to judge and store.
- A term of zero in a tag's sum met the key's own point whenever a key was absent. The unit test had no absent keys, and the first run on a cluster raised 311 false alarms.

**So only detection meets the budget of 12 µs.** Exact marks still cost what they did. They are made in the lane for upkeep, which gives way to the stream and to alarms, and until then a query or an alarm's visit pays for what is unmarked. A whole fleet wasn't run. Marks of the sweeper's own for such rooms, which `bisect` passes over, would end that cost, and weren't built.
