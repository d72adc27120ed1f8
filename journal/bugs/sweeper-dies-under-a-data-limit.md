# A sweeper died under a limit on its data

**Found by** a model tester of outside assumptions (O6).

**How it showed.** A sweeper that is built with cgo died at once under `ulimit -d` of 1,536 MiB on 32 cores. It ran under a smaller limit.

**Cause.** From that size on it mapped three quarters of its memory for huge pages, beside a floor of an eighth. That limit counts untouched mappings too, and each thread's stack.

**Fix.** A sweeper or a node maps nothing ahead if its heap may take over half of that limit. In the tester's script it now maps 470 MiB.

**Test.** `TestProcessesAimBelowTheMemoryThatTheyMayUse`.

**Cost.** Under such a limit there are no huge pages, and the collector runs more often on a small heap.
