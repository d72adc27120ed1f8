# Opening a crowded room's logs again cost by the square of their number

**Found by.** A model tester of the store.

**How it showed.** With 8,000 logs in one room, the third round of one record each took 18 to 50 s, and the first one or two.

**Cause.** Three things cost by all of the room for each log: a read decoded a block that thousands of logs shared; it went through every piece of every draft; and a new run moved all the later ones in the room's list.

**Fix.** A block holds 64 spans at most, whether it is drafted or merged. A reader passes over drafts whose epochs lie elsewhere. A call's new runs are added in one pass. In one run on a loaded machine, four rounds took 1.8, 2.7, 6.3 and 9.3 s. What still grows is [the cost of a log's earlier runs](each-load-costs-the-nodes-by-all-earlier-ones.md).

**Test.** `TestALogOfACrowdSharesItsBlockWithFewOthers` and `TestAMergeJoinsNoCrowdInOneBlock` fail without the bound. Only the script shows the other two parts: it still failed with the bound alone.

**Cost.** A room of more than 64 live replicas stores an event once for each 64 of them: with 300, a tester saw 1.5 to 2 times the space. Full blocks of a crowd are not merged. Blocks of earlier releases stay as large as they are.
