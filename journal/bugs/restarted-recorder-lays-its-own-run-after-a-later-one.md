# A restarted recorder laid its own run after a later one

Found by a model tester of the core. After a restart in an outage, a recorder adopted a neighbour that had died later ahead of its own run, so a lasting split read as healed. It was mended together with [the order of a shared folder's runs](shared-spool-folder-lays-runs-in-the-wrong-order.md), which has the fix, the test and the cost.
