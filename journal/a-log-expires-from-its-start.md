# A log still expires from its start

Five bugs lay in how records wait for a late tail. There were two ways to end them.

**Let each copy expire by its own arrival.** A log would then have expired ranges after retained ones. Postponing
would go, and no node would need another's word to acknowledge. But heads, exports, marks, verdicts, repair and the
forgetting of spent runs all rest on one floor for each log, and the last release's readers would need postponing
until an upgrade anyway. This was reasoned about, and not built.

**Keep one floor, and make it true.** This was chosen, since it changes no format and holds at every level:

- A pass sets no floor past a retained record, whether that is in a draft, a block or a pack that comes meanwhile.
- A node that doesn't hold the later runs has the homes take a late tail before it acknowledges.
- An expired copy gives way to a retained one that its chain hash proves the same.
- A node that has been out of touch copies what it has missed before it expires anything.

A floor is never lowered. So a refill takes none over
records that another node shows, but it may take one while that node is silent.
