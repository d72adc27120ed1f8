# Past its capacity, capture falls further and further behind

Status: open

**Found by.** The project's own benchmarks, before the fixes in this folder. [The closing runs](../closing-runs.md#the-answers) show it again.

**How it showed.** Offered 1.25 million records a second, three nodes of four cores saved at most 950,000. Acknowledgements took 46 s and growing, and with a node killed all 40 live rooms that were asked about were refused. Nodes took 2.3 to 5 GB against a target of 2, and up to 35 s to restart against 5.

**Cause.** A node opens, checks and regroups every record, and one that keeps missing packs holds an extent for each hole. See [node-capacity.md](../node-capacity.md).

**Fix.** In part. At a tenth of the peak, [one queue and one loop](../sending-bundles.md) save the nodes a tenth of their CPU, and [bundles](../one-home-opens.md#measured), which are off by default, a third of the rest. Nothing is lost, and no answer is wrong. Past capacity the nodes now [keep some rooms current](../one-scheduler.md), and save a room first when it is asked about. That works [behind `record` and with few recorders](../shedding-with-few-recorders.md) too. The others still fall behind.

**Test.** `splitpoint bench load --rate 1250000 --duration 10m`, with the nodes on four cores each. Acknowledgements should stay under 10 s.
