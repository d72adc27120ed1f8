# The day on separate machines

## The questions

One machine of 32 cores holds [the day](a-benchmark-of-the-whole-day.md), but with nine tenths of its records packed beforehand, for 80 s, with no network and no loss of power. [The last runs on separate machines](closing-runs.md) came before short records and the registry. Only more machines can answer these:

1. Do three nodes of four cores hold the whole day when all 400 recorders are real, and each call crosses a network? If not, which is the smallest cluster that does?
2. On that cluster, what is a page's p99 when it is calm, with a node's power cut, and as that node returns, beside a big live room? How many pages are answered, and how long until three copies are whole, after a restart and on an empty node?
3. Does it still hold for 30 minutes, with a retention so short that merging and expiry run?
4. With 6, 12 and 24 nodes and up to ten times the day, does a record cost at most 1.2 times what it does on three? Does the largest that holds survive the loss of a zone?

A short probe answers the first, and sizes the senders for the others.
