# The order of fields hid an order split

**Found by** a model tester of this round's fixes.

**How it showed.** A reducer went through a payload's fields, and reproduced every record. A plain `order` split was refused as `undecided`.

**Cause.** A replay on other inputs was unknown whenever another order of fields changed its outcome.

**Fix.** A payload's order counts as known if the event's own record is reproduced in it, and not in reverse.

**Test.** `TestAnOrderOfFieldsCountsOnlyIfTheRecordBearsItOut`. It fails without the change. The tester's script passes.

**Cost and what is left.** Up to four more replays where the order matters.
