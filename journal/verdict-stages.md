# The verdict's stages

## The problem

`verdict.findings` had 420 methods in 68 files, up from 151 at cfadaba, and it embedded the whole `inquiry`. So any rule could call any other, or write to the report. The order of the work lay in the tail of a long `gather`, and results went from step to step through fields of the inquiry. Files had the names of bugs: `unplaced.go` held `unwatched`, and `unwatched.go` held `mend`.

## Options

| Option | What it showed | Outcome |
| --- | --- | --- |
| Rename the files only | Nothing would keep a rule in its stage. | The first step |
| Run each stage over all splits, and hand on a new list | The gate and the proofs of healing may read a whole log for one split. A room may have 64,000, and an answer needs two. | Not built |
| A type for each stage, with a field for each earlier one that it asks | The call graph had no cycle, once the plain questions about records had a type of their own. | Chosen |
| A package for each stage | All share `finding`, `sighting`, `end` and `extent`, so nearly every field would be exported. | Only the checker, `debug/proof` |
| Move the sweeper under `debug/sweep` | Its files use 104 private names of the others, since a listing is the same stages asked about more splits. | Not done. They are `sweep*.go`. |

**The wrong guess was the order.** The plan was collect, drop late parents, blame, heal, rank, gate, prove. But "heal" is two things. `damage` follows a split into the lineages that seem to hold it, and the ranking and the gate ask that. `healer` proves what a report says, and it asks the gate. And late parents are dropped while splits are collected, since which repeats count depends on what is left.

The largest types are now `gate`, with 98 methods, `facts` with 71 and `healer` with 69. The review expected 300 lines fewer, and there are more: nothing was copied, and a named fact takes a line.

## What the types don't enforce

- `blame`, `causes`, `keepUnequalEnds` and `followHeirs` still write to the findings, and `restsOnExpired` may change the sighting that one stands for.
- `proof` imports only `timeline` and `replay`, and a test keeps it so. But `replay` asks `lineage` for the source of a whole state's snapshot that names none. There the checker shares a guess with the pass, as it always did.
- The files named `unheard` are still methods of `inquiry`.
- `judge.Incident` is a difference between two lineages, and not the glossary's incident. `marks.Snapshot` and a book's pages aren't the glossary's either.

## Conditions

A small program over the syntax tree counted them in `verdict`, `lineage` and `judge`.

| Condition | Before | After |
| --- | --- | --- |
| Five terms or more | 81 | 0 |
| Four, with both "and" and "or" | 79 | 5 |
| Three, with both | 166 | 178 |
| A header that changes a variable, other than to take a call's error | 130 | 0 |

## Is it the same?

`experiments/same-answers/run.sh -rooms 20` gives 1,340 rooms, 13,246 reports and 10,765 listings.

| Against 7b500f78 | Rooms that differ at all | In a count of work | In an answer |
| --- | --- | --- | --- |
| Itself, run again | 27 | 1 | 0 |
| With the stages, the checker's package and the conditions | 20 | 1 | 0 |

The others differ only in stored marks, for the reasons in [Workers for the pass](pass-workers.md).

The last step came after the index and the sieve, so it was compared with the commit before it, on 670 rooms: none differed in an answer, and 34 in a count of work. That step includes [one fix](bugs/hole-between-two-lives-of-one-replica-depends-on-the-pace.md).

One thing changed by design. `agreedBefore` was a field of the inquiry, and only the next decision cleared it. So a query that judged a second range, as for a lead, weighed its haste by the first's value. It now belongs to one ranking.

## The tests' time

Three tests of small rooms took 50 s. Their helper called `Sweep` in a loop until a hole's grace was over, on the real clock. They now have a fake one. And 24 long tests run side by side; the two that measure the process's CPU time still run alone. On eight threads of a machine with a load of 150 to 290, the package took 183 and 208 s before, and 64 s after. No idle machine was at hand.
