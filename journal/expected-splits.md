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

- **Masking.** With one build's reducer, a fault on the other build's peer makes both records wrong from different inputs, which the judge takes as shared. So a listing holds the values of such keys against each other, and posts a suspect if they differ elsewhere. A masked fault that heals between two listings is missed. With each build's reducer nothing is masked.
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

**That misses the target** of a whole fleet. 250,000 events a second would take about 35 cores of sweepers, and it wasn't run. A room that lists anything leaves the stream for visits, at 3 ms each, and stays so until its replicas are equal again.

Comparing the stream's values without the expected path would make detection cheap. But exact marks need those replays sooner or later, so it would only put the work off. The way on is marks of the sweeper's own for such rooms, which `bisect` passes over.
