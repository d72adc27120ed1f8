# Taking packs cheaply

At full scale, `bench day` took three nodes 15 µs a record, and they fell behind: blocks were 35% of their CPU, packs 27% and the collector 11%.

## Bundles went first

[Bundles](one-home-opens.md) were off by default, but every poll, round of repair and draft paid for their rules. Beside shorter records they would save about $140 of CPU a month at list prices, and their blocks would cost $2,100 between zones.

A node now takes each section of an older recorder's bundle as a pack. That is always safe, since opening a section was already the answer to every doubt. An old node that has lodged for a new one opens those sections within 200 ms, when its call for blocks fails. Three things stay for mixed clusters: the map's switch, the method by which old coordinators put claims, and a restarted node's asking its peers to open what it led.
