# After a new generation, `seal` fails for a dead server with advice that can't work

**Open. Found by** a model tester of [the fix that brought it](rows-deleted-after-a-seal-let-a-held-room-agree.md).

**How it shows.** A registered server dies, and then the registry begins a new generation. `seal` spares the server, and asks for one that can read its registry. None ever can. A second `seal` takes it, and answers then keep a note.

**Cause.** The test is whether the old generation is silent now, and not whether it was read since the server's last row.

**Why it stays.** Only its hanging up suggests when that was, and a server that is just cut off can look the same. No fix was built.

**Expected to fail.** Its script in `internal/lab/known`.
