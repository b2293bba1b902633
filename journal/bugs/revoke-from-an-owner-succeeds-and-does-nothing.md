# REVOKE from an owner succeeded and did nothing

Script: `security/revoke-from-an-owner-succeeds-and-does-nothing`. Found by a model testing clients.

**How it showed.** A role revoked its own `DELETE` to make a table append-only, and could still delete.

**Cause.** An owner had every privilege by being the owner.

**Fix.** The catalog keeps what an owner has lost (`Property.Renounced`), for relations, schemas and default privileges. Checks, listings, exports and backups go by it. As in PostgreSQL, the loss passes to a new owner.
Before version 6 the statement gives `0A000`.

**Not chosen.** Refusing it for good would fail `REVOKE ALL ON ALL TABLES` whenever the role owns one of them, and dumps that revoke from the owner before they grant.

**Test.** `RightsSimulationTest.anOwnerCanLoseAPrivilegeAndGrantItselfThatAgain`.
