# A refill listed all that it lacked before it copied any

Status: fixed

**Found by** a model, by reading.

**How it showed.** An emptied node held an entry for every run and every room of the whole history, once for each peer. A page of a peer's rooms was bounded in rooms, and not in their runs.

**Cause.** A round first compared everything, and then copied.

**Fix.** A listing ends at half a million entries. The round copies those, and lists on from there. A page ends once it has said 8 MB about runs. The first pass still goes through all rooms for their claims, since the node takes no packs without those.

**Test.** `TestARefillListsNoMoreThanItsMemoryAllows` in `internal/capture/node`.

**Cost.** Past that bound a refill compares the rest of the rooms twice, and `status` shows as missing only what is listed. A group of rooms is reported only with the last listing.

**What failed on the way.** On paper, copying after each page: the node would take no packs until the end of the refill.
