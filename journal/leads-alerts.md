# Leads on sweepers, incidents, `serve` and privacy

| Lead | Outcome | Ran or read |
| --- | --- | --- |
| Skips and a drift went unposted under a retention of 30 s | Not reproduced: each of 36 rooms got one post. But [expired skips left the list](bugs/expired-yjs-drift-leaves-every-list.md), which is fixed. | Ran, three times |
| A drift that a check shows after expiry, in a room that began late, isn't listed | Not reproduced in those runs | Ran |
| Listed keys with no sweeper; a retried post's `healed`; `splits --since`; slow readers of `serve` | [Fixed](bugs/small-leaks-in-lists-posts-and-serve.md) | Ran, as tests |
| `serve` shows the reducer's command | [Fixed](bugs/services-quote-the-reducers-command.md) | Ran |
| `serve` gives 422 for an unknown event | Fixed: 404 | Ran |
| Masking goes by type | [Fixed](bugs/masking-shows-a-new-field.md) | Ran |
| Marks outlive their records | [Open](bugs/marks-outlive-their-records.md) | Ran |
| A resting room counts as swept | Fixed earlier: `Swept.Overdue` counts as lag | Read |
| A post is retried whole after another status than 413 | [Fixed earlier](bugs/big-group-is-never-posted-after-a-400.md) | Ran its script |
| A split stays listed after a restore of all nodes | A tester didn't reproduce it in six tries | Read |
| Marks are discarded when a waiting event expires | [Open as a cost](bugs/stretch-that-outlasts-retention-is-swept-again.md). A skip's room now stays listed. Doing that for all kinds said that equal replicas differ, after two like migrations, and was undone. | Ran |
| A healed second incident on one event, or a drift that `Finding.explains` takes for an older one, gets no post | Unsettled. That event or log has paged already. | Read |
| A suspect and then its culprit are both posted | Unsettled. A tester showed it, and the manual gives each a post. | Read |
| No rule fires for one tenant's dead sweeper | [Fixed](bugs/no-rule-fires-for-a-tenants-dead-sweeper.md) | Ran, as a test |
| Slow proofs pile up in the archivist | Four more can begin in each 30 s. Not tried. | Read |
| Dropped cases stay in the files for up to an hour | True, and now in the manual | Read |
| A wrong reducer's late start; `checkListings`; Yjs loads; changed groups; budgets of kept incidents; drifts that are posted twice in late rooms | Not tried | |

## The issue's other demands

- **Real states and a real Alertmanager.** `TestAlertsFollowTheRealStatesThroughFaults`, once also with `-await-ends`. Alertmanager shortens no lease, so an end shows there only once it has passed.
- **The scripts.** All 43 on alerts passed.
- **Memory.** The three scripts tell the program a limit and watch its resident size. No limit was enforced by the kernel.
- **`deploys` still fails.** It ran twice, unchanged, on a machine of 32 cores whose load rose to 250 and 360. It had 17 and 33 late listings, and no false one. The second run also had 33 refusals of an `--until` with no `members` list, which the judge called untrue. Load isn't all of it: a skip in a log that closes beside a silent recorder took 22 to 34 s even in the first minute. By reading, that is up to 15 s to the room's turn, 10 s of grace, and the roll calls.
