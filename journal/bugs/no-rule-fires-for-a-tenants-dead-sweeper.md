# No rule fired for one tenant's dead sweeper

**Found by.** A model tester's lead.

**How it showed.** By reading, and in a test of the rules.

**Cause.** The one rule counted the sweepers of all prefixes.

**Fix.** A rule for each sweeper that Prometheus can no longer scrape.

**Test.** A case in `deploy/alerts_test.yml`, which fails without the rule.

**Cost.** It also fires where another sweeper has taken over. One that is taken out of Prometheus's targets raises nothing.
