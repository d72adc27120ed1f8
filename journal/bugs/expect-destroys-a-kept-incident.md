# An expectation destroyed an incident that had paged and been kept

**Found by** a model tester of alerts, on real processes.

**How it showed.** A split paged, and its case was kept. An expectation covered it, its records expired, and the expectation was withdrawn. The link was refused, the case was gone, and the room had no row.

**Cause.** One flag said both that a split pages no more and that it never was one. Readers of kept incidents passed over all that had it, and only a new listing, which needs the records, cleared it.

**Fix.** Only a skip can turn out to be no split, and no expectation explains a skip. So readers pass over withdrawn skips alone. Any other incident keeps its row, its healing and its case, and is marked as expected when it is read, while an expectation of one of its builds covers its room. No format changes, so the incidents that v0.6 hid come back.

**Test.** `TestAnExpectationOnlyMarksAKeptIncident`.

**Cost.** Incidents that paged before their expectation now stay in the list. The facts hold no path, so one is marked by any expectation of its builds, and not only by the one that explained it.
