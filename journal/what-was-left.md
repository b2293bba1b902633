# What earlier fixes had left

Many entries in [bugs/](bugs) end with a paragraph headed "Left", "What remains" or "Open". They held wrong answers that no list of known issues had: the first two that were tried were both real.
So a model that wrote none of the fixes went through all of them, and through [the known issues](../docs/known-issues.md), and asked of each whether it loses data, leaks or answers wrongly.

The lesson: **a wrong answer that a fix leaves gets a script and a line in `open.txt`, not a paragraph.**

*Run* means that a script or a trial showed the verdict, and *read* that it comes from the code and the entry alone.

## Losses, leaks and wrong answers

| Entry | What was left | Verdict | How |
| --- | --- | --- | --- |
| [default-privileges-reopen-a-revoked-table](bugs/default-privileges-reopen-a-revoked-table.md) | A table that is unpublished during a dump, or while the rule is made, counts as new | Two leaks, both fixed: `security/table-that-was-away-*` | run |
| [partitions-passing-identity-mixes-up-rows](bugs/partitions-passing-identity-mixes-up-rows.md) | A migration that also renames the key | Rows swapped their values. Fixed: `wrong/partitions-passing-identity-mixes-up-rows-if-the-key-is-renamed-too` | run |
| [advisory-locks-follow-no-rows](bugs/advisory-locks-follow-no-rows.md) | Equal arguments in a recursion are one call | Another session got a lock that was held. Now refused: `wrong/advisory-lock-in-a-recursion-is-taken-once` | run |
| [migration-is-told-anothers-position](bugs/migration-is-told-anothers-position.md) | A migration that is overtaken, or meets a failover, is told the head | 7 of 240 were overtaken. Both are fixed: `wrong/migration-beside-another-is-told-anothers-position` | run, and the failover read |
| [gateway-goes-by-a-function-that-was-made-again](bugs/gateway-goes-by-a-function-that-was-made-again.md) | A followed table's arrival counts for nothing | Two gateways read different tables by one name. Fixed: `wrong/cut-off-gateway-uses-a-table-that-a-followed-one-hides` | run |
| [catalog-gives-an-enum-its-namesakes-labels](bugs/catalog-gives-an-enum-its-namesakes-labels.md) | A result has the OID of another source's enum | That OID led to the other's labels. Fixed for results. Open: `wrong/parameter-of-a-second-sources-enum-has-its-namesakes-oid` | run |
| [negation-in-a-grouping-set](bugs/negation-in-a-grouping-set.md), [rare-spellings-of-numbers-are-judged-otherwise](bugs/rare-spellings-of-numbers-are-judged-otherwise.md) | Rare forms | The two wrong values are fixed. The rest are only accepted or refused otherwise: `sql/rare-forms-are-judged-otherwise` | run |
| [cut-off-gateway-honours-a-right-that-is-gone](bugs/cut-off-gateway-honours-a-right-that-is-gone.md) | A firewall's refusal passes for a gateway's end | A leak. Fixed: only its own word or its drain counts. | read |
| [interrupted-drain-leaves-a-gateway-with-revoked-rights](bugs/interrupted-drain-leaves-a-gateway-with-revoked-rights.md) | A gateway is cut off just before it hears of its drain, and the command is interrupted too | A leak: `REVOKE` succeeded, and the role read on. A full pipe holds the command in that window. Fixed: `security/gateway-cut-off-as-its-drain-begins-keeps-revoked-rights` | run |
| [sink-misses-rows-that-others-change](bugs/sink-misses-rows-that-others-change.md) | Another's edit stays until the audit | Fixed by [the guard](sink-guard.md). | run |
| [new-sink-guesses-whose-the-rows-of-an-old-table-are](bugs/new-sink-guesses-whose-the-rows-of-an-old-table-are.md) | Rows' ages decide which are deleted | A possible loss. The guess is gone: a table of 0.4.0 waited for `ADOPT`. | read, and the fix run |
| [sink-takes-a-new-key-columns-values-for-written-keys](bugs/sink-takes-a-new-key-columns-values-for-written-keys.md) | A user's row with a sink's row's key and values passes for it | It stays for a row that is identical in all of the view's columns. While a sink exists, the guard refuses to store one. | read |

## Suspected, and sound

| Entry | What was left | Why it is no bug | How |
| --- | --- | --- | --- |
| [restore-passes-grants-and-views-to-namesakes](bugs/restore-passes-grants-and-views-to-namesakes.md), three paragraphs | A database that was taken back goes by names | [A later fix](bugs/another-database-passes-grants-to-namesakes.md) ended that. Views of a renamed column and of swapped labels gave `55000`. The case of an oid that has passed to another table was only read. | run |
| [gateway-shows-a-lagging-view-after-its-name-has-passed](bugs/gateway-shows-a-lagging-view-after-its-name-has-passed.md) | A gateway that is cut off with a shard shows the old view | It does, but the swap now gives `40003` and names that gateway. In four swaps no client got the new view and then the old. | run |
| [regclass-in-a-view-passes-to-a-namesake](bugs/regclass-in-a-view-passes-to-a-namesake.md) | Literals of schemas, types and arrays go by name | Schemas and arrays follow a renaming now. A view's row type as a `regtype` gives `42704`, and no wrong value. | run |
| [another-database-passes-grants-to-namesakes](bugs/another-database-passes-grants-to-namesakes.md) | A label that is only in a cast goes by its name | The view reads no row of that database, and still gives what its text says. | read |
| [function-in-a-write-misses-the-statements-own-rows](bugs/function-in-a-write-misses-the-statements-own-rows.md) | The right answer | The write is refused. | read |
| [advisory-lock-in-exists-or-a-union-takes-other-rows](bugs/advisory-lock-in-exists-or-a-union-takes-other-rows.md) | Calls below a sort or a hash ignore the limit | So do PostgreSQL's. | read |
| [changes-ignored-min-frontier](bugs/changes-ignored-min-frontier.md) | A range ends at the head | That is P154. | read |
| [commit-arrives-after-drop-sink](bugs/commit-arrives-after-drop-sink.md), [stop-succeeds-while-a-commit-is-on-its-way](bugs/stop-succeeds-while-a-commit-is-on-its-way.md), [shard-on-recent-copies-shows-older-frontiers](bugs/shard-on-recent-copies-shows-older-frontiers.md), [view-goes-wrong-for-good-after-a-source-forgets](bugs/view-goes-wrong-for-good-after-a-source-forgets.md), [view-made-while-a-standby-lags-reads-the-old-table](bugs/view-made-while-a-standby-lags-reads-the-old-table.md), [positions-are-used-again-after-a-promotion](bugs/positions-are-used-again-after-a-promotion.md) | Various | Each names its later fix. | read |
| [repeated-cascade-succeeds-while-a-sinks-commit-is-on-its-way](bugs/repeated-cascade-succeeds-while-a-sinks-commit-is-on-its-way.md), [gateway-goes-by-a-function-that-was-made-again](bugs/gateway-goes-by-a-function-that-was-made-again.md) (its second sentence) | The time before the raise from version 5 | That version is no longer spoken. | read |

## What no node can tell from a healthy history

| Entry | What was left |
| --- | --- |
| [source-that-forgot-uses-positions-again](bugs/source-that-forgot-uses-positions-again.md) | Two voters of three on old copies |
| [min-frontier-misses-a-write-just-after-a-failover](bugs/min-frontier-misses-a-write-just-after-a-failover.md) | A promotion that Freshet can't see |
| [long-clock-jump-leaves-now-ahead](bugs/long-clock-jump-leaves-now-ahead.md), [readers-get-rows-of-a-future-now](bugs/readers-get-rows-of-a-future-now.md) | Most clocks are wrong, or were until 2 s ago |
| [write-behind-pgbouncer-lands-late](bugs/write-behind-pgbouncer-lands-late.md), [pipelined-write-lands-after-its-client-has-gone](bugs/pipelined-write-lands-after-its-client-has-gone.md) | A proxy hides that its client has gone, or is over 1.3 s away. After a restart, the guard against that trusts the wall clock. |
| [restore-trusts-its-backup](bugs/restore-trusts-its-backup.md), [folder-from-two-releases-ago-is-put-back](bugs/folder-from-two-releases-ago-is-put-back.md) | Files of two backups, or folders of two formats, that were mixed by hand before releases marked them |
| [view-passes-to-another-schemas-table](bugs/view-passes-to-another-schemas-table.md) | Releases 0.1.0 and 0.2.0 stored only names |

## No loss and no wrong answer

All were judged by reading.

| What it costs | Entries |
| --- | --- |
| An error where an answer would do | [advisory-locks-deadlock-for-ever](bugs/advisory-locks-deadlock-for-ever.md), [drop-of-nothing-fails-beside-a-silent-gateway](bugs/drop-of-nothing-fails-beside-a-silent-gateway.md), [hold-keeps-a-former-owner-from-being-dropped](bugs/hold-keeps-a-former-owner-from-being-dropped.md), [nested-calls-with-subqueries-are-too-complex](bugs/nested-calls-with-subqueries-are-too-complex.md), [new-partition-with-an-identity-index-fails-the-views](bugs/new-partition-with-an-identity-index-fails-the-views.md), [serializable-query-string-that-joins-first-conflicts](bugs/serializable-query-string-that-joins-first-conflicts.md), [swap-before-the-raise-still-passes-dependents-on](bugs/swap-before-the-raise-still-passes-dependents-on.md), [transactions-that-read-first-conflict](bugs/transactions-that-read-first-conflict.md), [views-fail-for-what-they-do-not-need](bugs/views-fail-for-what-they-do-not-need.md), [xact-status-goes-back-from-committed](bugs/xact-status-goes-back-from-committed.md), [export-lacks-a-view-that-names-a-dropped-column](bugs/export-lacks-a-view-that-names-a-dropped-column.md), and the rows on SQL in the known issues |
| A subscriber starts over | [frontiers-name-no-history](bugs/frontiers-name-no-history.md), [view-of-a-source-on-a-younger-server-cannot-be-resumed](bugs/view-of-a-source-on-a-younger-server-cannot-be-resumed.md), [view-that-moved-to-a-newer-source-is-never-resumed](bugs/view-that-moved-to-a-newer-source-is-never-resumed.md) |
| A sink stops, and says why | [sink-presumes-that-a-users-row-is-its-own](bugs/sink-presumes-that-a-users-row-is-its-own.md), [sink-refuses-a-table-with-a-trigger-and-a-unique-column](bugs/sink-refuses-a-table-with-a-trigger-and-a-unique-column.md) |
| Time, memory or disk | [advisory-locks-beside-subqueries](bugs/advisory-locks-beside-subqueries.md), [dropped-load-leaves-its-staging-table](bugs/dropped-load-leaves-its-staging-table.md), [huge-row-unseats-its-primary](bugs/huge-row-unseats-its-primary.md), [paused-capture-node-keeps-its-locks-upstream](bugs/paused-capture-node-keeps-its-locks-upstream.md), [paused-capture-node-keeps-its-other-sessions](bugs/paused-capture-node-keeps-its-other-sessions.md), [rows-entering-a-filter-keep-a-table-copying](bugs/rows-entering-a-filter-keep-a-table-copying.md), [small-plan-is-exceeded](bugs/small-plan-is-exceeded.md), [subscribers-stay-on-a-cut-off-gateway](bugs/subscribers-stay-on-a-cut-off-gateway.md), [view-that-was-moved-out-slows-no-writer](bugs/view-that-was-moved-out-slows-no-writer.md), the other known issues, and the like sections of the entries outside `bugs/` |

## The fixes' own leftovers

The same model then used the fixes of 0.5.0 on running clusters. Two of the faults that it found were again written down already, as a limit in the journal or the manual.

| Fix | Found | Script |
| --- | --- | --- |
| [Eras](whole-restarts.md) | A subscriber of a definition that a copy had erased was resumed. Fixed. | `wrong/folder-that-is-put-back-resumes-an-erased-definition` |
| [Serializable views](serializable-views.md) | A write skew committed through `freshet.changes`, and through a subscription's cursor, which no page named. Both are refused now. | `wrong/serializable-writes-skew-through-a-subscription` |
| [The guard](sink-guard.md) | `START` deleted rows that a user had loaded past a disabled trigger. Fixed. | `lost/start-deletes-rows-that-were-loaded-past-a-disabled-guard` |

A sink also stays on its target's old server after the name has moved, for as long as that takes writes. Only fencing it ends that.
