# A page names a skip, though the parent came later in records that are lost

Status: a stated limit

**Found by.** The authors of [another fix](later-kill-refuses-a-page-over-a-skip.md).

**How it showed.** A replica's hash is reported between an event and its parent. The parent's record is then lost, or not yet sent by a silent recorder. `bisect --hash --hash` names a skip, with a note that it assumes so.

**Cause.** Two pasts leave these records: the lost one is the parent, or another event.

**Fix.** None is possible while later records can't refuse a page. `TestAPageGivesBothReadingsOfAParentThatMayHaveComeLater` in `internal/cli` shows the two pasts.

**Cost.** None known.

**The ruling.** [The report gives both readings](../two-readings.md), and says "had not applied it at that hash", which is true in both pasts.
