# The baseline

The tag `baseline` is commit 34aa0dfecdc9. It is the first with the whole main job: the recorder, the cluster, the debugger, the generator, the oracle, the benchmark and the README.

It was meant to be the first commit that also agrees with the oracle on 100,000 rooms. It doesn't: just before it, 68 of 100,320 rooms failed ([the oracle](oracle.md)). And since the parts were written side by side, it already has the sweeper and most of the query's tuning, so a comparison with it understates what those gave. [Query cost](query-cost.md) has the earlier steps.

```sh
splitpoint bench --rooms 6000 --senders 40 --duration 5s --spools /dev/shm --dir /dev/shm
```

On a 32-core AMD EPYC virtual machine that ran nothing else. A third run was stopped at its limit of 110 s, while the host was busy.

| | Run 1 | Run 2 |
| --- | --- | --- |
| 10 million events: time to a split, p50 / p99 | 85 / 181 ms | 78 / 170 ms |
| Events replayed, p99 | 583 | 662 |
| Wrong verdicts in 221 | 0 | 0 |
| Sweeper's CPU on that room | 678 s | 484 s |
| 6,000 rooms: records saved a second | 906,000 | 1,069,000 |
| Node CPU-s per million | 15.8 | 13.8 |
| Bytes a record a copy: the big room, the small ones | 8.1, 14.7 | 8.1, 14.8 |
