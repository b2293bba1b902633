# A superuser's view read through one whose owner had lost its rights

Script: `security/stored-view-reads-through-a-view-whose-owner-lost-its-rights`. Found by a model testing clients and roles.

**How it showed.** A role whose `SELECT` was revoked went on reading new rows, through a superuser's materialized view of its own plain view.

**Cause.** The check of owners skipped each view whose own owner is a superuser, and with it all that lay below.

**Fix.** It looks at the owners of the plain views inside. All that depends on a withheld view is withheld too. That closes two more routes, found by reading: a superuser's materialized or plain view over a withheld materialized one.

**Test.** `RightsSimulationTest.aSuperusersViewShowsNothingThroughOneWhoseOwnerLostItsRights`.
