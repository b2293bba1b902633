# Reading a transaction ahead of its seal

Views can compute a big transaction before it commits only if a worker can read its pieces as they are logged. A prototype did that by letting each piece take effect where it lies among the commits.
It had no name for a transaction, needed every piece to be in the worker's pushed log, made no progress while the source had no other commits, and didn't survive an abort.

## Naming

| option | verdict |
| --- | --- |
| A number that the primary draws, on each piece | It saves a round trip of about 5 ms, but a reader can't seek to it. |
| **The sequence number and lineage of a `Begin` entry** | It is reported only once committed, so no failover gives it to another. The lineage covers a log that has lost its tail. A replica can seek to it. |

## Two places in the log

With pieces where they lie, a step has all the pieces of its range, and a shadow that starts late has one huge first step. So pieces are a read of their own, with a budget, and may trail the commits by any amount.
That is safe since no commit changes a row between its piece and the seal.

Three things were less obvious.

- **Pieces overtook commits.** An entry with no position goes ahead of the batch that is being gathered. So a piece could precede the commit whose row it starts from, which was harmless while pieces took effect at the seal. `Begin` now flushes the batch.
- **A walk skips entries that take no position.** It starts at the last entry whose head is its first position, which may be past an abort. The next commit may then delete a row that the shadow has deleted already. So a reader that is ahead sees every entry, and checks their lineage.
- **A reader can't tell that it is already past the seal** without reading all the pieces. It asks a replica once whether the transaction is still open, and gives up if not.

## Pieces that were not pushed

| option | verdict |
| --- | --- |
| A replica's read of rows that knows about pieces | Not built. The seal, the abort and the resumption on another replica would each be written twice. |
| **A replica sends pages of entries, as it pushes them** | One walk, at the worker, serves both. A page is one answer, so a change of replica needs no state. |

The gate leaves a replica that lacks a position, but pieces have none. A reader that has seen no new entry for 300 ms asks each replica in turn.

A holder first looked for the seal among the pushed entries, and missed it whenever the worker had been short of room. The last 64 seals are now kept apart.

## When to begin

At full size, making the shadows takes 1.5 to 3 s, which is as long as logging a million rows. So a transaction is begun once its statements have changed enough rows, before its commit.
But it may never commit, and groups prepare transactions in the order of their beginnings. A scan could tell when it is nearly done, and a `COPY` can't. So an early beginning is aborted after 6 s, and made again at the commit.
Its gain has not been timed alone.

## Drafts of PostgreSQL's

The invariant is PostgreSQL's row locks there, and a savepoint that is rolled back releases them without a word in the stream. Capture knew that the draft was spoiled, but logged nothing until much later.
One command gives one entry, so it can't log an abort ahead of the commit. The commit's entry has a flag instead. Applying may not ask for the version, so the command asks for the flag.

## Tests

`ReadAheadFaultsTest` keeps rows by key, so a change that comes early, late or twice fails as it comes. In the first twelve seeds each run sealed 12 to 30 transactions ahead, and lost up to 3.

## Left

At full size, making the shadows takes 1.5 to 3 s, which is as long as logging a million rows. Logging the `Begin` once a running statement has changed enough rows would take that off the commit's time.
But such a transaction may never commit, and groups prepare transactions in the order of their beginnings. So an early one would have to be aborted after a few seconds, and made again at the commit.
