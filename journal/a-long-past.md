# A long past

## The problem

No cluster had run for more than minutes. A fake clock doesn't help: three idle nodes took 66 s for 90 minutes of it. So `bench aged` imports blocks with past times of arrival into the stores of stopped nodes, and starts the real programs on them. The nodes count their seeks, bytes and look-ups of rooms, since counts hold on a busy machine and with a warm cache.

It flatters in two ways. Its few deep rooms get fuller rows in the index than a node with 30,000 rooms writes, and its cold seconds leave writes out.

## What it found

Single runs on six nodes, with four threads a process, at low priority on 32 cores with a load of 100 to 330. Trust the counts and not the seconds. Every answer was right.

| A week of 14 rooms, 50,400 blocks each | Seconds | Seeks | MB read | Cold seconds | Target |
| --- | --- | --- | --- | --- | --- |
| A quiet room's verdict, unswept | 6.6 | 80,288 | 30 | 27 | 1 s |
| The same, swept | 0.11 | 6,639 | 2.5 | 2.2 | 0.1 s |
| Sweeping the week | 20 | 1,064,067 | 685 | 355 | |
| Expiring three periods | 9 | 2,601 | 71 | 0.9 | |
| A refill of 229 MB | 5 | 302,198 | 287 | 101, or 1.1% of the bandwidth | 50% |
| Adding a node, 212 MB | 4 | 250,842 | 254 | 84, or 1.3% | 50% |
| A drain, 229 MB | 29 | 795,678 | 1,399 | 268, or 0.4% | 50% |
| Building a lost index | 10 | 4,651 | 958 | 4.9 | |

Acknowledgements kept a p99 of 84 to 90 ms throughout. A pass of the scrub can fall into any step, and adds to its bytes.

| 200,000 closed rooms | Seconds | CPU-s | Room reads |
| --- | --- | --- | --- |
| A new credential | 27 | 100 | 9.6 million |
| Two nodes restart in turn; until at rest | 1.8; 32 | 72 | 5.6 million |
| All restart; until at rest | 26; 65 | 212 | 17.6 million |
| A first sweeper lists a new split, in 3.0 GB | 407 | 701 | 1.0 million |
| The next one, in 2.5 GB | 574 | 646 | 9.0 million, with a periodic comparison of all rooms |

| Ten live rooms with pod names | Day 8 | Day 365 |
| --- | --- | --- |
| The sweeper's CPU for a visit | 2.5 ms | 269 ms |
| All bytes to and from the nodes, for each visit | 13 KB | 1.9 MB |
| A verdict | 0.13 s | 2.2 s |

Day 365 was watched ten seconds after a deploy, when the starved sweeper had made few visits, so it is not a steady cost. With 100 such rooms the first sweep was given up after four minutes.
