# A seal refuses a log that has come whole

**Fixed.** Found by the fault simulation's closing run, in seeds 41000533, 41000672, 841000672 and 941000672.

**How it showed.** A sealed log's room was refused as `gap`, though the simulation held it to be whole.

**Cause.** Each refusal was right, since a seal leaves an unknown end. There were two causes of the complaint.

- In 41000672 two logs were sealed, and the refusal named only the one that lacked events. Leaving that replica out would have met the other seal. It now names both.
- In 41000533 the sealed log had expired, but its seal was two seconds old, so its lost records may have been within the retention. The checker forgot such a log. It now accepts that refusal, and counts an `agree` there as a breach.

**Test.** `TestARefusalNamesEverySealedLog`.
