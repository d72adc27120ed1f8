# A narrowed answer passed for the whole room's

**Found by** a model that tried the product as an adopter.

**How it showed.** After a seal, `--incident` was refused and wrote no case. The suggested range ended before the incident, and said `agree` in the same words as a whole room. Its page was green, and drew a log with a gap as whole.

**Causes.** The search for a lead took a seal for the end of its log, though a later run went on. Steps were offered for being whole, whatever they would answer. Only the last section of a report gave its range.

**Fix.** A report has `narrowed`, from which its headline and its picture are made. An unknown end inside a log parts two ranges, as a gap does. `--incident` is sought in every such range, and answered in the one that proves it. Once a split is known, a narrower question is judged before it is offered. A lead is saved as a case of its own.

**Not chosen.** If only leaving replicas out proves an incident, it stays a refusal's lead. Fewer replicas can change whom a drift blames, so that choice is the reader's.

**Tests.** Those of `internal/cli/narrowed_test.go` and `internal/debug/serve/narrowed_test.go`, and `TestALeadAfterASealHasTheWholeRangeThatProvesIt`. All were seen to fail without the fix.

**Cost.** An incident in a refused room is judged twice, and a refusal with a lead also judges its whole replicas.

**Left.** The lead of a refusal as `reducer` gets no case, since a case is proved with the replicas' reducer.
