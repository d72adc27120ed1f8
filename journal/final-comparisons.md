# The final comparisons

Every run is here, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Each section had a fresh machine, so compare only within one.

## The peak on one disk, with packing during the run

```sh
bench/compare.sh --runs 1 --node-cores 0-3/4-7/8-11 --load-cores 12-31 --rate 1250000 --dir /tmp --ahead 40s --only SIDE --bundles=B CASE
```

Splitpoint is 7fb82e40, with a sweeper; the peer is that of 7b500f78. Single runs, all read back whole.

| Case | | Saved, thousands a second | Nodes' CPU-s per million | Busiest node, % | Largest, MB | Acknowledgement p99; longest, s | Sweeper's CPU-s per million; lag, s | Bytes | Kill to ready, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--warm-up 20s --duration 30s` | Bundles | 1,109 | 5.60 | 53 | 1,909 | 5.8; 7.0 | 10.8; 26 | 20.5 | |
| | Plain | 1,186 | 9.01 | 89 | 1,826 | 1.8; 2.2 | 8.6; 26 | 24.9 | |
| | Peer | 1,153 | 3.96 | 38 | 370 | 2.6; 3.0 | | 95.4 | |
| | Peer | 999 | 2.35 | 20 | 359 | 6.3; 7.0 | | 95.0 | |
| `--warm-up 60s --duration 40s --fault restart` | Bundles | 884 | 9.88 | 84 | 2,084 | 20.7; 21.5 | 8.0; 49 | 21.6 | 21.4 |
| | Plain | 1,060 | 10.06 | 88 | 2,078 | 9.6; 10.8 | 9.2; 75 | 25.2 | 4.3 |
| `--warm-up 15s --duration 25s --fault kill` | Bundles | 993 | 6.37 | 76 | 1,957 | 5.4; 5.7 | 3.3; 34 | 24.6 | |
| | Plain | 1,141 | 6.90 | 89 | 1,771 | 2.5; 2.8 | 9.7; 22 | 25.9 | |
| | Peer | 885 | 2.95 | 32 | 652 | 8.0; 10.2 | | 137.7 | |

**Nothing held the peak, the peer included, and the set-up is suspect.** `--ahead 40s` was chosen to save time, so packing resumed about 30 s into each run, on the cores of the senders and the sweeper. The three servers also shared one disk. Plain packs fell behind from 25 s, the peer from 25 s or later, and bundles from 15 s, in all three runs and with no fault yet.
