# What a subscriber had, besides a time

`AFTER` names a frontier, and the gateway assumed that the same statement meant the same rows there. Seven scripts showed otherwise: namesakes on the search path, functions that were made again,
settings, memberships and a clock.

| Option | Why not |
| --- | --- |
| Tell `FormerNames` of functions, and divide all objects of one bare name | It covers DDL, but the catalog can't know a session's `SET` or role. A call that falls back to a built-in function has no object to mark. |
| Note when `ALTER ROLE ... SET` ran | Only defaults. |
| Never resume a subscription that reads the session | Right, but every tenant's client would load its rows again after each broken connection. |
| A digest of the whole filter in every frontier | It changes every client's frontiers, and programs compare them with `freshet.last_commit`. |
| Keep each subscriber's terms in the cluster | State for each client, for 15 minutes, on every gateway. |
| **A digest only where the rows depend on more than the text and full names** | Chosen. A restored cluster's frontiers already have such an entry. |

A missing entry is a value too, so a change from a dependent subscription to an independent one is refused, and the reverse.

The time zone was the awkward part: a literal can be read in it and folded away, leaving nothing in the filter to find. So a session outside UTC binds its subscription twice, and compares.

Functions of the catalog are answered once, for the whole subscription. Asking them again at each change would need the difference between two filters. So the subscription ends with `72000` instead: for `pg_has_role` when roles change, and for the rest at any DDL.
The functions of a session are a list of those allowed, so a new clock is refused without anybody remembering it.

**Cost.** After the raise, such a subscription gets `72000` for a frontier from before it. The frontier of a `SELECT` has no entry, so it can't start one. A constant that names its zone and is folded away still escapes a change of zone rules, in a UTC session.

**Found on the way**, by reading: among more than two gateways, a filter with a function of the catalog on a column was forwarded to the view's owner, which lacks the session. It is now served locally.
