# Modules, words and repeated code

A review of 0.4.1 found the catalog mixed with plans, modules that depended on later groups, private words for standard things, and 33 files over 400 lines. By the time of this work there were 47.

## Modules

No package's name is stored or sent. Only format 2 wrote a hash of a case's simple name, so a renamed case gives its old one in `@Tag(formerly = ...)`. The files of `VersionsTest` changed by names alone.

| Question | Options | Chosen |
| --- | --- | --- |
| Where do `TableDef` and `ColumnDef` go? | With the catalog, which makes a cycle, since plans scan tables. Or with plans. | With plans. The rest came apart with one method made public. |
| Which arrows point up? | The review named the sinks. Capture calls the controller too. Moving `connect/source` into `views` and `connect` above that would have mended both by one move, but hides the path of the data. | `serve/sinks` and `views/capture`. A test compares the poms, the order of the groups and the table in the manual. |
| Where does old data get converted? | A module on top, which rewrites the catalog once. Or one below, called where old data comes in. | Below. Voters must read an old log entry alike as they apply it, so it can't be done offline. A test lists the six callers. |

`query/migrate` has the frozen rules of formats 2 to 4, old checkpoints and manifests, the conversion of swaps, and the lost meanings of 0.1.0's views. Some things could not join it:

- The stamps and marks of folders, in `base/runtime`. Consensus reads them, and lies below the catalog.
- Cases of sealed interfaces, which must be in their interface's package: `EarlierGuard`, and the old commands of the controller and of capture.
- The forms of cluster version 6 (`@Replaces`), and `SparedMarks`. A cluster speaks those until its raise, so they are not old data yet.

## Words

*Insist* is now lock, and *vouch* validate. *Hold* as a noun is only the pause of a source's commits while its position is read. Rows behind a fence are staged, a seal is deferred, and a request is parked.
The verb stays where it is plain English: a lease has a holder, a premise holds, and a query holds memory. One name had to stay. Topics have `vouched` in their progress records, which a rename of the Java field would have changed without any test failing. One does now.

## Deciding by text

Fourteen places went by a message's words. Three are now typed: a conflict with a pending replacement, a missing enum label, and whether a statement may narrow rights, which matched command tags and a notice.
The others cross the wire or are stored as a code and a text, and 0.4.1 sends nothing more. I considered a `cause` field in `SqlError`. It changes the bytes of every stored plan that has an error in it, an error inside a row would lose it,
and the text would still decide until the raise. So those words count as part of the format, and `ReleasedWordsTest` pins eight of them. The other three are the size in a refused value's error, the stand-in for a session's call, and a capture node's want of room.

## Repeated code

A search for six lines of the same shape finds about 1,100 pairs in the product, and 28 with identical lines. I went through those 28 and the list of the 200 longest. Nearly all are lists of fields, constructors and tagged records.
Three were real: seven copies of `ViewDef`'s sixteen fields, the TLS context of Kafka's and MySQL's clients, and how PostgreSQL's and MySQL's lookouts pace their questions. The frozen rules repeat live ones on purpose, and the operators' loops stay apart for speed.

In the bug scripts, 167 now call the harness to follow a PostgreSQL server, read its position, build a release, fake a clock or call Kafka's admin client. What still repeats is siblings that tell one story with a change.

## Long files

A file was split where it had a second job with few ties to the first, which left 33 of the 47. `Transaction`, `Leadership` and `InputReader` still have several jobs, which share most of their fields. Most others that stay long are one state machine (`Planner`, `Refresh`, `Subscriber`, `Member`), one structure (`Page`, `BTree`) or a list of lookups or cases (`Catalog`, `Property`).
