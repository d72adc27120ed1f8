# Defaults that could lose or leak

A model that wrote none of the code reread each warning in the docs, and asked what happens to a user who hasn't read it. This was reading, not measurement. Each change below has a test.

## Changed

| Default | What could happen | Now |
| --- | --- | --- |
| Profiles shared the metrics' port | Opening it for Prometheus let anyone on the network dump the goroutines, which stops the process each time. | Profiles answer over loopback only. A second port would have been one more thing to set up. |
| `admin set --retention` took any time | `3m`, meant as months, deleted all but three minutes. The help said so, and that was all. | A shorter retention needs `--delete-older`. |
| Child processes inherited `SPLITPOINT_WEBHOOK` | On an operator's machine, `bench` and the tests posted their planted faults to the real pager. | Only `up` and `sweeper` read it. |
| With no home folder, the spool went to a fixed name under `/tmp` | Another user could make that folder first, and delete accepted records. | It must be the user's own, and private. |
| `--out`, `--case` and `--html` guarded only the source itself | `--local data --out data/blocks` replaced the only copy of a capture. | Refused. |
| `admin` rewrote cluster files in their old mode, and over links | A key stayed readable to a group that was no longer the intended one, or got a second copy where a link had been. | Always 0600, and through the link. |

## Kept

| Default | Why |
| --- | --- |
| A large export that was checked once is trusted by its inode and times | Only rot on the medium gets past that. Every block that a query reads is still verified, so the verdict is that of the sound file, or a refusal. A cluster treats rot in a block that nobody reads in the same way. |
| A recorder's credential learns a log's length, hashes and origins, and can test a guess at a whole record | It needs the first to continue a log, and the second to tell a repeat from a conflict. [Operations](../docs/operations.md#credentials) says so. |
| A node listens on every interface, unless its address is a loopback one | The address that others dial may be a NAT's. Nothing is answered without a credential. |
| Metrics need no credential | They name no room, and the default address is a loopback one. |
| The spool is not fsynced | Nothing in it has been acknowledged, and a loss is refused as `unflushed` or a gap. |

## Written twice

A search for repeated text found little but import lists. The real repeats shared a job and no lines: two checksummed framings, five ways to replace a file (one forgot to sync its folder, another drafted under a fixed name), two wrappers of zstd, three searches for a block's last checkpoint, and a sleep in six packages. Listing the function names that occur in more than one package found most of them.
