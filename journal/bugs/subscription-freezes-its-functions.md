# A subscription kept the first answers of its functions

Scripts: `security/subscription-keeps-a-revoked-membership` and `wrong/subscription-freezes-statement-timestamp`. Found by a model testing clients and roles, and by one testing the refresh.

**How it showed.** A subscriber got a team's new rows after it had left the team. Another kept an expired row for good.

**Cause.** The session answers its functions once, and the filter gets constants. Only `now()` was refused.

**Fix.** A subscription whose filter reads the catalog ends with `72000` when that changes. Any function of the session that changes by itself is refused ([design](../viewpoints.md)).

**Test.** `ResumingSimulationTest.aSubscriptionEndsWhenTheCatalogThatItsFilterReadsChanges` and `aFilterThatReadsAClockIsRefused`.
