# REVOKE from an owner succeeded and did nothing

Script: `security/revoke-from-an-owner-succeeds-and-does-nothing`. Found by a model testing clients.

**How it showed.** A role revoked its own `DELETE` to make a table append-only, and could still delete.

**Cause.** An owner had every privilege by being the owner.

**Fix.** The catalog keeps what an owner has lost (`Property.Renounced`), for relations, schemas and default privileges. Checks, listings, exports and backups go by it. As in PostgreSQL, the loss passes to a new owner.
Before version 6 the statement gives `0A000`.

**Not chosen.** Refusing it for good would fail `REVOKE ALL ON ALL TABLES` whenever the role owns one of them, and dumps that revoke from the owner before they grant.

**Test.** `RightsSimulationTest.anOwnerCanLoseAPrivilegeAndGrantItselfThatAgain`.
`StoredQueriesTest.anExportKeepsWhatWasRevokedFromOwners`, `BackupTest` and `security/revoke-from-an-owner-before-the-raise` cover schemas, exports, backups and version 5. They found nothing.

## Where the fix was missed

Scripts: `security/revoke-from-an-owner-succeeds-beside-a-cut-off-gateway` and `sql/owners-lost-privileges-differ-after-a-change-of-owner`. Found by a model testing clients. No release has them.

| How it showed | Fix |
| --- | --- |
| The `REVOKE` succeeded though a gateway was cut off, where the owner could still delete. | `LostRights` counts it, so it gives `40003`. |
| A third owner got a loss that the second's own grant had made up for. | `OWNER TO` merges the two. |
| What was revoked from the first user didn't pass to the next owner. | It is kept too. |
| `DROP OWNED` left a revoked default. | It ends those. |
| An owner without `SELECT` didn't find its materialized view in `pg_class`. | Owning it is enough, as for tables. |

**Test.** Three more in `RightsSimulationTest`, from `anOwnersLossIsNoSuccessWhileAGatewayHasMissedIt` on.
