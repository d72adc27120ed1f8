# An old run's checks kept a log from expiring

A model tester of the operator's tools found [this bug](old-servers-checks-stop-a-logs-expiry.md) too.
