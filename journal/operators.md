# An operator's role, and a list of credentials

Sealing took `admin.json`, which holds the authority and can't be revoked, and one command for each dead server. So the one routine chore put the cluster's only irreplaceable secret on every on-call laptop.
An operator now reads and seals, and `seal --silent-for` takes its logs from [the nodes' own list](silent-recorders.md), so its cost grows with the silent logs and not with the rooms.

Nodes could seal by themselves after a set time. But a seal says "nothing more happened that matters", which only someone who knows that the server is gone can say. A timer that runs the command is that decision, made once.

## Where the list of credentials lives

| Option | Why not, or why |
| --- | --- |
| A file beside `admin.json` | Two admins' copies drift apart, and a backup of the authority would leave it out. |
| The credentials that nodes have seen | It misses the one that matters most: leaked, and not used yet. |
| **The map** | It is already agreed on, signed, on every node and the home of revocations. |

These were weighed on paper. The cost: issuing needs a majority and makes a new map, after which nodes compare all rooms once, as after a revocation.
Two credentials may share a name, since that is how one is rotated. Revoking such a name is refused, and takes the ID.
A certificate that an older release issued is in no map. It is listed if its file lies beside `admin.json`, and can always be revoked by its file.
