# Restarts and catching up

## The problem

With every node killed at full size, all views should be fresh again in 10 s. They took 41. Nodes now log each phase of their recovery.
Seconds after the nodes were started again, one run each on 32 cores that ran nothing else:

| done by | `454834f` | `d940854` | what changed |
| --- | --- | --- | --- |
| the last JVM is spawned | 3.2 | 0.4 | Spawned one by one, each waited behind the JVMs before it. |
| the controller has a leader | 2.8 | 1.8 | Shared classes, on big machines too |
| `shipments`' checkpoints are loaded | 5.6 to 6.9 | 5.8 to 6.7 | Whole pages, but every other node now starts at once too |
| its logs are replayed | 9.4 | 9.1 | Shorter logs, reading ahead |
| workers publish | 11 to 37 | 8.5 to 12 | They go on from checkpoints. |
| gateways find every view fresh | 39.6 | 13.4 | |
| every subscriber is current | 41 | 20.0 | |

The second column's first two rows are of a later run, and its others count from the controller's log with 1.1 s added.
The plan of 20 GB took 18.2 s, and 30 million rows on 24 GB took 27.3.

**It is now bound by cold code on busy cores, not by data.** Thirty-five JVMs interpret and compile at once. A replica that has 60 MB to load is ready in 4 s, and a voter of
`carriers`, which has 25 MB in all, hardly sooner. The last 7 s are 12,000 subscribers and the writers connecting to cold gateways, whose profile is flat: a quarter of
it is the compiler. The cluster then has 15 s of commits to take in, as well as the present ones. To try next: the JDK's cache of
method profiles, one for each role; and gateways and workers that rehearse while they wait for the sources.

## Loading and replaying

One voter of `shipments` alone, with a checkpoint of 371 MB and 60 s of log, took 12 s: 1.2 to start, 1.6 to verify, 3.4 to load and 5.8 to replay.

| cost | what was done |
| --- | --- |
| Verifying read and decoded every piece, and its garbage had to be given fresh pages. ZGC has no huge pages here. | It checks the files through one small buffer. |
| Loading hashed and placed each row, and split every page again and again. | A checkpoint holds whole pages with their places. |
| A replayed change took 1.9 microseconds, nearly all in cache misses. | Changes are prefetched 32 at a time. |
| The log grew as long as the checkpoint, though it is several times slower to read. | It grows to 96 MB and an eighth of the checkpoint. |
| Every file of a spilled map was read first. | Above 128 MB that is done afterwards. Blocks have checksums, so only the time of finding damage changes. |

Keeping every table in files, with memory as a cache that is warmed after the start, would take loading away altogether. The plan of 20 GB is nearly that, and was only 2 s quicker.

## Catching up with a big peer

A peer with little memory takes a checkpoint every few seconds, and fetching its files takes longer. Each attempt was refused when the checkpoint was replaced, and began again.

| option | why, or why not |
| --- | --- |
| Compare the two members' contents by ranges of hashes | Changes land everywhere, so every range differs. Not built. |
| Use the files that the member has of its own | Each member spills at its own times, so none match. |
| Keep old checkpoints for as long as somebody reads them | The log of pieces holds only one. Not built. |
| **The peer puts its next checkpoint off; fetched files are named by their contents and kept; a member with files keeps more log** | The log is what the member really lacks. We first kept half of the files' size, which would take 8 GB at 100 million rows, and now keep a quarter. |
