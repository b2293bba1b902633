# The journal

Each entry records one design decision: the problem, the options that were tried with their numbers, and what failed. An entry is true of
its own time. [The manual](../docs/README.md) describes the present, and has [the current figures](../docs/figures.md). The story of each bug is in [bugs/](bugs).

## Overview

- [The first version, and what changed since](first-version.md)
- [What each release fixed](fixes-by-release.md)
- [What 0.5.1 fixed, and what it left](fixing-0.5.0.md)
- [The shape of the manual](shape-of-the-manual.md)
- [Modules, words and repeated code](layout-and-words.md)
- [Checks of the promises](promise-checks.md)
- [What the fixes since 0.4.0 cost](cost-of-correctness.md)
- [Where the time goes](where-the-time-goes.md)

## Moments and consistency

- [Real moments](real-moments.md)
- [Moments of many sources that pause](moments-of-many-sources.md)
- [Replay positions and exactly-once capture](replay-positions-and-capture.md)
- [The pace of moments, and catching up](pace-of-moments.md)
- [One pace for all groups, or a pace for each](pace-of-each-group.md)
- [When wrong clocks are put right](clocks-that-come-back.md)
- [Leases and takeover](leases-and-takeover.md)
- [Writes that landed after their error](late-writes.md)
- [Evidence that a client is there](evidence-of-a-client.md)

## Sources, replication and storage

- [The consensus library](consensus-library.md)
- [Five voters](five-voters.md)
- [One budget for catching up](catch-up-budget.md)
- [Pipelines, and the highest rate](pipelines.md)
- [A source whose partitions have no order](kafka-source.md)
- [Half a million events a second](kafka-throughput.md)
- [What a Kafka table can prove](kafka-evidence.md)
- [Half a Kafka transaction](kafka-transactions.md)
- [Append tables in bundles](append-tables.md)
- [Rows that expire, and totals that don't](expiry.md)
- [Expiry's own time](expirys-own-time.md)
- [A built-in source for a running cluster](adding-a-source.md)
- [Transactions on a serial primary](transactions.md)
- [Savepoints that stay serializable](savepoints.md)
- [What a commit costs a source](source-cost.md)
- [A faster COPY](copy.md)
- [Altering a table without a position](altering-tables.md)
- [DDL and rows in one transaction, and serial keys](migration-records.md)
- [State on disk](storage.md)
- [Generated codecs](generated-codecs.md)
- [A replacement beside other changes](whole-transactions.md)
- [One moment for a write and its query](one-moment-for-a-write.md)
- [Serializable through views](serializable-views.md)
- [A source that skips though it has lost nothing](needless-skips.md)
- [Long jobs side by side](jobs-side-by-side.md)
- [Serial numbers as a row](serial-numbers.md)
- [Advisory locks under limits](advisory-locks-under-limits.md)

## PostgreSQL sources and sinks

- [Capturing PostgreSQL](postgres-capture.md)
- [Real moments of PostgreSQL clusters](postgres-moments.md)
- [Who owns the hold](postgres-hold-ownership.md)
- [Following DDL, one table at a time](postgres-ddl.md)
- [A copy waits for its table's open writers](postgres-open-writers.md)
- [Big transactions of PostgreSQL's](postgres-big-transactions.md)
- [Capture as a state machine](capture-as-a-state-machine.md)
- [Copying in chunks](capture-in-chunks.md)
- [One interface for sources](one-interface-for-sources.md)
- [The speed of a first copy](first-copy.md)
- [The speed of PostgreSQL sources](postgres-speed.md)
- [PostgreSQL sources at 40,000 commits a second](postgres-at-full-load.md)
- [A failover behind one name](postgres-failover-slots.md)
- [Sinks keep their state in their targets](sinks.md)
- [Following the server that a name means now](postgres-names.md)
- [A machine that is restored with its memory](postgres-restored-memory.md)
- [A stopped Freshet must not fill a server's disk](postgres-slot-limit.md)
- [What a follower of PostgreSQL can't know](postgres-unfixable.md)
- [A MySQL source](mysql-source.md)
- [What proves a MySQL server's history](mysql-proof.md)
- [A topic ends on the view's values for every consumer](kafka-aborted-records.md)
- [What a sink may assume of its brokers](kafka-other-brokers.md)
- [A sink goes by what its target holds now](sink-surveys.md)
- [A table's sink keeps the keys that it wrote](sink-written-keys.md)
- [A trigger guards a sink's table, and the sink goes by its records](sink-guard.md)

## SQL and expressions

- [The SQL front end](sql-front-end.md)
- [How values are represented and expressions run](value-representation.md)
- [Expressions: interpreted over column batches, or generated bytecode](interpreted-or-bytecode.md)
- [Errors that optimisation can't change](errors-as-values.md)
- [Naming a failing row](failing-rows.md)
- [The order of rows](order-of-rows.md)
- [Collations, and what a type carries](collations.md)
- [Regular expressions](regular-expressions.md)
- [JSON paths and shapes](json-paths-and-shapes.md)
- [What a statement's calls do](effects.md)
- [A boundary around plain views and functions](inlining.md)

## Definitions

- [A catalog of entries, checked once](catalog-of-entries.md)
- [Switching a view and its dependents at one moment](replacing-views.md)
- [One switch at a time](one-switch-at-a-time.md)
- [A name passes to another view at one moment](renaming-at-one-moment.md)
- [Plain views, functions and owners](plain-views-and-owners.md)
- [Where a right to a plain view begins](births.md)
- [The system catalogs are complete, and computed from one image](system-catalogs.md)
- [Swaps for an identical view, without guessing](open-trades.md)
- [A cascade drops names, and only rows are kept](kept-views.md)
- [Export from what the binder found](export.md)

## Plans and operators

- [Plans that don't depend on how a query is written](plans.md)
- [Sharing work between views](sharing.md)
- [A few big groups, or many small ones](group-size.md)
- [Windows, recursion and moving bounds](window-and-recursion.md)
- [Searching instead of scanning](searching-instead-of-scanning.md)
- [A join that explodes in a group that it shares](exploding-joins.md)
- [A costly view falls behind alone](carried-views.md)
- [Queries that cost far more than they change](cliffs.md)
- [A join and a sum, and the first rows of each key](fused-joins-and-first-rows.md)
- [Two builds, one answer](two-builds-one-answer.md)
- [Filling TPC-H's views](fills-of-tpch.md)
- [Indexes that wait in files until they are busy](indexes-set-aside.md)

## Workers and their state

- [Scaling out: placement, exchange and hot keys](scaling-out.md)
- [A run in one process: slices on a pool](slices.md)
- [Small steps on many slices](small-steps-on-many-slices.md)
- [One pushed stream for each worker and source](pushed-input.md)
- [How many of a machine's workers get work](workers-at-work.md)
- [A worker's state on disk](worker-state.md)
- [A standby for every group, or checkpoints of worker state](standby-or-checkpoints.md)
- [What workers' checkpoints cost the disk](checkpoint-traffic.md)
- [Waiting standbys, leaps and readers' moments](waiting-standbys.md)
- [A standby starts from a copy](copied-standbys.md)

## Big steps

- [Reading a transaction ahead of its seal](reading-ahead.md)
- [Pacing a big transaction at its source](pacing-pieces.md)
- [Why commits queued beside a big statement](big-statements-beside-load.md)
- [How a job in PostgreSQL keeps pace](keeping-pace.md)
- [Streaming a big step](streaming-big-steps.md)
- [A second version of a view, in the store and the mirror](forks-in-the-store.md)
- [What a big step costs in the dataflow](big-step-state.md)
- [Big steps without lockstep](free-passes.md)
- [Idle cores, pauses, and a cluster's first big step](first-big-step.md)
- [Cheaper big steps, and why placing threads doesn't help](cheaper-big-steps.md)
- [Computing before the commit](computing-before-the-commit.md)
- [Big transactions on a full machine](big-transactions-on-a-full-machine.md)
- [Catching up after three failures, and after every node is killed](catching-up.md)

## Serving clients

- [Deltas through the store's log, or beside it](deltas-through-consensus.md)
- [Holding views for readers and subscribers](serving-views.md)
- [Carrying commits and subscribers on the same loops](gateway.md)
- [Commits and delivery: shared loops, or separate ones](commit-loops.md)
- [Ticks, the short path and the spare follower](ticks.md)
- [Reads that cost what their answers need](reads.md)
- [Big work on loops that others depend on](held-loops.md)
- [Limits that hold for many clients at once](limits.md)
- [Watching 1,000 nodes from any gateway](console.md)
- [What a subscriber had, besides a time](viewpoints.md)
- [Passing a name on](passing-names.md)
- [Finding a changed row's subscribers](indexed-filters.md)
- [Live pages for 100,000 watchers](live-queries.md)
- [Gateways under strain](gateways-under-strain.md)

## CPU and memory

- [Where the cores and the tails went at full load](cost-of-a-step.md)
- [What the fixes of 0.3.0 cost](cost-of-the-fixes.md)
- [What is left of Lumen's cost](cost-by-thread.md)
- [A gateway's cores](gateway-cores.md)
- [JVM options for 34 nodes on one machine](collectors-and-compilers.md)
- [Lumen in 20 GB](memory-plan.md)
- [Where the memory goes](where-the-memory-goes.md)
- [Tables in files, except on a primary](tables-in-files.md)
- [A worker's memory goes where it saves a core for each gigabyte](memory-by-use.md)
- [Heaps that stay near their contents](small-heaps.md)
- [What the files cost, and getting it back](what-the-files-cost.md)
- [Starting 25 JVMs on two cores](launcher.md)
- [Room in the heap](room-in-the-heap.md)

## Many machines and their failures

- [Changing a cluster while it serves](membership-and-moves.md)
- [Upgrading without a stop](rolling-upgrade.md)
- [Dropping cluster version 5](dropping-version-5.md)
- [Telling a restart from a copy that was put back](whole-restarts.md)
- [Restarts and catching up](restarts.md)
- [Where the time goes after `kill-all`](kill-all.md)
- [Restarts, failures and a big COPY at full load](worst-moments.md)
- [Machines that are slow but answer](sick-machines.md)
- [A machine that never returns](lost-machines.md)
- [Lumen on 40 and on 250 machines](real-machines.md)
- [Ten times Lumen](ten-times-lumen.md)
- [A zone that is lost, and returns](lost-zone.md)
- [A thousand workers](thousand-workers.md)
- [A billion rows](billion-rows.md)
- [Running on Kubernetes](kubernetes.md)
- [Backups in a bucket](backups-in-a-bucket.md)
- [Replaying the logs of earlier releases](replaying-earlier-logs.md)
- [Losing a primary at twice Lumen](losing-a-primary.md)
- [One firm's input, and what goes first](one-firms-input.md)
- [One firm on real machines, again](one-firm-again.md)

## Testing

- [Checking transactions that are still open](checking-open-transactions.md)
- [Simulating the whole cluster](simulation.md)
- [What earlier fixes had left](what-was-left.md)
- [A checker that judges every frontier](fault-checker.md)
- [What an hour of faults finds](hour-of-faults.md)
- [PostgreSQL's regression queries](regression-suite.md)
- [A quick, steady check](quick-check.md)
- [Checking a change, and a slice of the fixed bugs](rotating-bug-scripts.md)
- [Tests that failed by chance](tests-that-failed-by-chance.md)
- [A driver that is on time](driver-on-time.md)

## Comparisons

- [Comparing with Flink](flink.md)
- [Nexmark](nexmark.md)
- [Runs beside Flink](runs-beside-flink.md)

## Earlier runs

- [Figures of 0.5.0](figures-of-0.5.0.md)
- [Figures up to release 0.4.0](figures-of-0.4.0.md)
- [The benchmark at `2abe9e0` and before](earlier-figures.md)
- [Runs of single features](runs-of-features.md)
- [Runs of single parts](runs-of-parts.md)
- [Runs under faults](runs-under-faults.md)
- [Runs over PostgreSQL](runs-over-postgres.md)
- [Runs at scale](runs-at-scale.md)
- [Independent drivers, and one firm](independent-drivers.md)
- [One firm on real machines](one-firm-on-machines.md)
