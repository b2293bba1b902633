# PostgreSQL's regression queries

## The problem

Our random tests write what we thought of. PostgreSQL's own tests showed wrong answers, valid SQL called a mistake, and mistakes
accepted: 37, 940 and 35 of 12,443 queries.

## Telling a tie from a fault

The first run had 59 wrong answers, and 16 were ties in windows. Excusing every query with a `LIMIT` or a window would have
hidden the real ones. So the suite sorts copies of PostgreSQL's tables in several ways, and excuses an answer only if PostgreSQL then
gives it. We expected sorting by all columns to be enough. It wasn't, since PostgreSQL's sort moves ties unless its input is already in
order. 23 queries remain in a list, each with a model-labelled reason.

## Whose mistake is a call?

| | Errors that blamed the user |
| --- | --- |
| A list of function names with their numbers of arguments, and a few types by hand | 940 |
| Resolve each call against all of PostgreSQL's overloads first, and against ours second | 69, nearly all zones and dates |

The second also ends our leniency, such as `integer[] = bigint[]`, without a rule for each case. Binding a Lumen view went from about
290 to 380 µs, together with that build's collations and on a busy machine. Most of the 940 are now `0A000`, not answers.

## Dates

The old reader was one regular expression that had grown until the samples passed. Patching the spellings that the manual listed would
have left their kind, so it now cuts fields where PostgreSQL does. Random texts then found 30 differences in 12,000, and a few more in
180,000. Most were PostgreSQL's oddities, which we follow: `4:05 .5 d` drops the half day. Its overflow for a year of nine digits we refuse.

## Time zone rules

| | Release | Zones that differ from PostgreSQL 18.6 before 1970 |
| --- | --- | --- |
| The JDK | 2026a | Not measured |
| Joda-Time 2.14.3 | 2026c, as PostgreSQL | 117 |
| Joda-Time 2.15.1 | 2026f | 121 |
| ICU4J 79.1 | 2026e | 11, all names such as `CET` |

We expected the library with PostgreSQL's release to match it. But Joda-Time builds on a fork that keeps zones apart which IANA has
merged, so Amsterdam in 1930 would have become wrong. ICU4J is newer than PostgreSQL in Manitoba and Inuvik, and there we keep the newer law.

Looked at again, `CET`, `MET`, `EET`, `WET`, `EST`, `MST` and `HST` have the very rules of the cities that PostgreSQL's data links them to. Only `EST5EDT`, `CST6CDT`,
`MST7MDT` and `PST8PDT` don't, in either library. For a while that stood as an open bug, and we meant to link them to their cities.

That would have been the bug. IANA's notes for 2026d say that these four names follow the federal rules again, before October 1966. To be sure, we compiled 2026e with `zic`, and ran PostgreSQL 18.6 on those files.
It then agreed with Freshet in the four names, Winnipeg, Inuvik and `CET`, on every tenth day from 1870 to 2040. So Freshet gives what PostgreSQL gives with the same release of the rules.
The script `four-old-zone-names-differ-before-1970`, which asked for 2026c's answer, is replaced by a case of `ZoneDatabaseTest`.
