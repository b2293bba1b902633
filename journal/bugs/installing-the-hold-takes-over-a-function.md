# Installing the hold gave a role's function to a superuser

**Found by** a model testing a fix of the hold, and then by the test that was written for that.

**How it showed.** After a superuser's `INSTALL HOLD`, another role's `SECURITY DEFINER` function in the hold's schema ran as the superuser.

**Cause.** Two statements changed a function's owner and kept its body. One was new, and [was undone](../postgres-hold-ownership.md#what-is-left). The other was in 0.4.0: it gave the gate's owner
every function in the schema, though it was meant for those that a superuser had added.

**Fix.** Only a superuser's or the installer's own functions are handed over, so no code gains rights by it.

**Tests.** The two cases `HoldTest.aSuperuserWhoInstallsAgainTakesOverNo...`, and `security/installing-the-hold-gives-a-roles-function-to-a-superuser.py`. The case with a third role failed on the older statement,
and was at first rewritten to follow the script. It is back as it was.
