# Visits fall behind in a long day (open)

**Found by** the day on separate machines, with real recorders on all 400 servers.

**How it shows.** With two sweepers of eight cores and 12 minutes of retention, the lag grew by a second each second, to 988 s. The stream kept up. But of one sweeper's rooms 40,589 waited for a visit, and only 11,993 were still compared. A split in a waiting room is listed only when its turn comes, and a question there has no marks. On nodes that are 80% busy the same happens with idle cores.

**Cause.** A lost server sends each of its rooms to several visits, and the first goes through all that has no marks. That came to about 100 ms of CPU, for about 100 referrals a second. [The profiles are here](../the-sweepers-long-day.md#what-stands-in-the-way).

**Why it is open.** Several causes were mended after that run, and with twice the cores the lag still grew. The stream would have to compare across a gap and an old snapshot, or a pass land in calm history without reading it.

**Test.** `TestOpenBugASplitThatOnlyADoubtShowsIsListedInTimeAmidManyDoubts`, expected to fail.
