# A room with hundreds of replicas took a sweeper past its memory

**Found by** a model tester of access and tenants (A10).

**How it showed.** 360,000 small records on 600 replicas took over 6 GiB.

**Cause.** Each log's reader decoded every block anew, and any record that it held kept that whole copy alive.

**Fix.** A block of 16 spans or more is decoded once for as long as anyone holds a record of it. The script's peak was 1.5 GB. Copying each span's records out of its block was tried first, and still passed 6 GiB.

**Test.** `TestTheReadersOfACrowdedBlockShareItsRecords`

**Cost.** A digest of each such block that is read. A span with a restore whose source must be placed is copied.
