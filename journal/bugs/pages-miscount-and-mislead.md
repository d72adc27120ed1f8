# `serve`'s pages miscounted, and refused their own times

**Found by** a model tester of the pages, in a browser (B82).

| How it showed | Cause | Fix |
| --- | --- | --- |
| An expectation's count of rooms followed unrelated filters. | It was taken from the filtered groups. | It counts rooms in the whole list, under its own prefix. |
| Expected rows were unhealed under their cause, and not in the total. | One of two callers left them out. | The counter does. |
| A cause lost its tags and shape once one incident had expired. | The nodes keep neither, and the group took what all its findings shared. | It goes by those that a sweeper still lists. |
| Since and Around refused the times that the page prints. | They took only RFC 3339. | `serve` respells such a time before any page reads it. |
| A repeat's page said "as the reducer gives", in green. | It showed only the replay's result. | It says "applied again", in red. |
| Right-to-left text reordered the words around it. | Nothing isolated it. | Captured text in `code` is isolated. So, by a later fix, is each right-to-left name in a sentence. |
| A report's values were unreadable on a phone. | Four columns in 360 pixels | Two rows of two |
| A bad `unhealed` quoted Go's parser. | | It uses the questions' parser. |

After a seal, other rooms' reports still have a note on that recorder. That is meant: the answer rests on the operator's word.

**Tests.** `TestExpectedSplitsAreCountedAlikeEverywhere`, `TestAFormTakesATimeAsThePagesPrintIt`, `TestARepeatIsNotShownAsSound` and two more checks of `TestEveryPageFitsAPhoneAndKeepsNamesAsText` in `internal/debug/serve`, and `TestACauseKeepsItsShapeAndTagsOnceOneOfItsIncidentsHasExpired` in `internal/debug/sweep`. Each test failed without the fixes. There was no script. The later fix has `TestEachRightToLeftNameIsIsolatedAndAllStaysText` and a case of `TestPagesInABrowser`, in `internal/debug/render`.

**Cost.** None.
