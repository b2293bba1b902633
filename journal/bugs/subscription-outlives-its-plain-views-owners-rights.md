# A subscription outlived the rights of its plain view's owner

Script: `security/subscription-outlives-its-plain-views-owners-rights`. Found by the developer, by reading.

**How it showed.** A role subscribed through a plain view of its own, and went on getting rows after its `SELECT` on the input was revoked.

**Cause.** The binder checks a plain view's owner, and a subscription is bound once.

**Fix.** Such a view is withheld like a materialized one, and a subscription checks that at each new catalog. A superuser's goes on.

**Test.** `RightsSimulationTest.aSubscriptionEndsWhenAPlainViewsOwnerLosesItsRights`.
