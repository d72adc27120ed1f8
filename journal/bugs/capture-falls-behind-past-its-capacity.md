# Past its capacity, capture falls further and further behind

Status: open

**Found by.** The project's own benchmarks, before the fixes in this folder. [The closing runs](../closing-runs.md#the-answers) show it again.

**How it showed.** Offered 1.25 million records a second, three nodes of four cores saved at most 950,000. Acknowledgements took 46 s and growing, and with a node killed all 40 live rooms that were asked about were refused. Nodes took 2.3 to 5 GB against a target of 2, and up to 35 s to restart against 5.

**Cause.** A node opens, checks and regroups every record, and one that keeps missing packs holds an extent for each hole. See [node-capacity.md](../node-capacity.md).

**Fix.** In part. At a tenth of the peak, [one queue and one loop](../sending-bundles.md) save the nodes a tenth of their CPU, and [bundles](../one-home-opens.md#measured), which are off by default, a third of the rest. Nothing is lost, and no answer is wrong. Past capacity the nodes now [keep some rooms current](../one-scheduler.md), and save a room first when it is asked about. That works [behind `record` and with few recorders](../shedding-with-few-recorders.md) too. The others still fall behind.

**Test.** `splitpoint bench load --rate 1250000 --duration 10m`, with the nodes on four cores each. Acknowledgements should stay under 10 s.

## Twice the capacity, on small nodes

Three nodes in three zones had 4% of a core each, by their CPU time. Twenty Go recorders wrote 2,000 logs with 100 random bytes a payload. The three loads ran side by side on four cores of a busy machine, once, at 601825ac. Rates are thousands of records a second, over spans of 10 to 13 s.

| Offered | Saved | |
| --- | --- | --- |
| 26 | All | No wait over 4.4 s |
| 32 | 28 to 35 | 6% of the logs were over 10 s behind after two minutes, so the capacity is a little less. |
| 64, for two minutes | 34 to 58 | 15 to 43% of the logs were over 10 s behind. |
| 6, after that | 11 to 25 | The backlog shrank at once. It wasn't waited for. |

So the worst span saved over 100% of the capacity, since two copies cost less than three. With 3% of a core the worst was 24.5 of 60 offered, where 20 was already too much. In one more such trial all three loads fell to 10 to 20 in the same second and stayed there for over a minute, with every log late. The machine is the likely cause, but that wasn't shown, and many short records were turned down meanwhile.

With 5% of a core and 60 offered, three nodes were added within 15 s. They hadn't filled 105 s later, when the longest wait had fallen from 114 s to 29 s.

**The backlog drains at half the surge's rate.** By reading, a shed log sends only twice what once came, and third copies rank `Needed` as soon as a node sheds nothing, though records with no copy still wait. Neither was changed.
