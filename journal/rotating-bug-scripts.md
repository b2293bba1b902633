# Checking a change, and a slice of the fixed bugs

**The problem.** A whole check costs 30,000 CPU seconds, so changes landed without one. About 750 scripts of fixed bugs never ran, while CI began with the open ones, which could not fail it.

## `--changed`

| Option | |
| --- | --- |
| Every test of every module that depends on a changed one | The end-to-end module depends on all of them, so that is nearly the whole check. |
| Coverage of each test, recorded | Not tried. Every cluster loads nearly every class. |
| Rank the classes, and fill the time | Chosen. [The order](../docs/internals/testing.md#checking-a-change) uses the history too, since a fix comes with its test. |

The first version took any word of a test for a file's name, so a change of `check` chose every class that says "check". Names now count only in quotes, and a class's simple name only in its own package.
The linters ran with Maven's `--quiet`, which hid the very warnings that failed them.

## The slice

| Drawn by | |
| --- | --- |
| Chance, or the date | A failure can't be repeated. |
| The commit's hash | A rebase, or a last change of a page, brings in scripts that nobody has run on that code. |
| A hash of the product's sources | Chosen. Each script draws its own place, so taking one out leaves the others in. |

It runs after all the tests, since many scripts have limits on the clock. Its size is a trade: each script that fails one run in a hundred fails the check as often, so it has 900 recorded seconds and not more.

## The survey

283 scripts were run once each, most at `025f3008`, three or four at a time on six cores of a machine at a load of 100 to 300. So their recorded seconds are on the high side. Time ran out before the end,
and those that were not reached are outside the rotation until they are recorded.

| Not ok | Why |
| --- | --- |
| `repeatable-block-that-only-reads-conflicts` | It gave `40001`, as the open bug of lagging replicas does. |
| `old-backup-passes-grants-to-a-namesake` | Its set-up lost contact with the controller, and doesn't try again. |
| `widened-column-stops-a-sinks-own-table` | By reading, psycopg prepared the query that it polls, and the widened column then failed that for good. It no longer prepares it. |
