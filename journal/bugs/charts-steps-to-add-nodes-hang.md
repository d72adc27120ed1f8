# The chart's steps to add nodes hung

A second model tester's find of [the same bug](charts-steps-to-add-nodes-never-end.md).
