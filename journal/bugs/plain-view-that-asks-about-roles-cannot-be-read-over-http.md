# A plain view that asks about roles could not be read over HTTP

Script: `promise/plain-view-that-asks-about-roles-cannot-be-read-over-http`. Found by a model testing SQL.

**How it showed.** A filter with `pg_has_role` gave status 500.

**Cause.** The catalog's functions asked the session's transaction for the catalog, and a request has none.

**Fix.** Without a session, they use the gateway's catalog.

**Test.** `HttpTest.aPlainViewMayAskAboutRoles`.
