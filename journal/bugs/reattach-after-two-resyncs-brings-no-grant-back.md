# `REATTACH` brought no grant back after two moves

**Found by** a model testing the fixes of PostgreSQL sources (`promise/reattach-after-two-resyncs-brings-no-grant-back`).

**How it showed.** After two `RESYNC`s onto other databases, `REATTACH` mended the views, and the role still got `42501`. 0.4.0 kept grants by name.

**Cause.** `Upstream.namesake` remembered only the table just before, which had never had the grants.

**Fix.** From version 6 a table remembers all that its name has come down from. To keep only the first would have lost what was granted in between. No revoked grant comes back, since any `REVOKE` makes its role forget those that have lapsed.

**Test.** `EarlierIdentitiesTest.reattachingBringsBackGrantsFromBeforeSeveralMovesUnlessTheyWereRevoked`.

**Cost.** One number for each table and move.
