# Replaying the logs of earlier releases

Formats 2 to 4 logged each change to the catalog as it was asked for, and every voter judged it while applying it. 0.4.0 logs outcomes, but judged the old entries by its own
rules. Two of those had changed, so [an upgrade lost acknowledged DDL, and committed refused DDL](bugs/upgrade-replays-the-log-by-new-rules.md). A voter replays up to 64 MB of log, which is hours.

## Options

| option | verdict |
| --- | --- |
| Mend the two rules that differ | Not tried. Any later fix to a rule could do the same again, and the live rules already had five cases for old logs. |
| Have the old release write a checkpoint before it stops | It has no such command, and a crashed cluster must upgrade too. |
| Freeze 0.3.0's rules, and replay everything by them | The first plan. It is wrong for two kinds of folder: see below. |
| Replay each entry by the rules of the release that logged it | An entry doesn't say which did. It would be wrong too: 0.3.0 judged 0.2.0's entries again by its own rules, and its clients built on what came of that. |
| **Replay by the rules of the last release that ran on the folder** | Chosen. It gives the catalog that was being served before the stop, whatever went before. |

A folder that 0.4.0 has upgraded may still have the old entries, followed by deltas that address the catalog's entries by place. Those fit only 0.4.0's reading, mistakes
included, and so do the voters that still run 0.4.0 in a rolling upgrade. So there are four readings. `io.freshet.plan.earlier` has them as one set of rules with
about twenty branches, which came from comparing the four releases' sources.

## How a voter knows the reading

The folder's stamp names the last release, and the conversion renames it. So the conversion first leaves a file `converted-from-N`.

That is not enough. A voter with an empty folder has no such file, and gets the old entries from a peer.

| option | verdict |
| --- | --- |
| Checkpoint and drop the log before serving | An empty voter can be there from the first start, before any quorum has committed the log's tail. |
| Have the first leader log its whole catalog | A catalog can be bigger than a command, and receipts, witnesses and unfreed tables depend on the reading too. |
| Rewrite the log at the conversion | 64 MB to rewrite safely through a crash. |
| **Wrap an old entry with its reading whenever it is read from disk** | Chosen. `StateMachine.reread` does it, so the entry is applied, sent and stored by others in that form. A bare one is 0.4.0's. |

The wrapper is a new record, and 0.4.0 must not open a converted folder and misread it. So a conversion raises the version to 6, [once the voter has met its peers](bugs/folder-from-two-releases-ago-is-put-back.md), and the controller's leader then logs that raise.
It also gives those clusters this release's fixes with no further command.

## The test

`scripts/keep_logs.py` runs racing DDL on the real releases, and has each release's own `ControllerState` replay the log. `EarlierLogsTest` compares the version after every command,
and the encoded entries after every 25th version.

It found one difference that comparing the sources had missed: 0.1.0 kept no references in a draft whose plan it had pointed at other inputs. Its first form compared the entries with `equals`,
and failed on every log, since two copies of a password's verifier are never equal.

## Cost

About 900 lines that repeat old rules. They still call the live `ColumnUse`, `InheritedOrders`, `Roles.apply` and `ViewDef.meanings`, and only the recorded logs would notice a change there.
Those logs have no enum, no window and no role's membership. A converted controller decodes each entry that it reads from disk once more.

Voters of 0.4.0 whose checkpoints differed may already hold different catalogs. Nothing here mends that: the changelog says how to tell.
