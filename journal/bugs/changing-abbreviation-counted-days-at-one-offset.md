# An abbreviation with several meanings counted days at one offset

**How it showed.** A tester of clients left it as a lead. With the session in Dublin, `date_trunc('day', timestamptz '2026-01-15 12:00+00', 'IST')` gave 23:00 on the day before, where PostgreSQL gives midnight.
`date_add`, `date_subtract` and `generate_series` with a zone differed likewise.

**Cause.** If an abbreviation has stood for two offsets, or for both standard and summer time, these functions of PostgreSQL use its whole region. Freshet used the abbreviation's own offset, as is right for `AT TIME ZONE`.

**Fix.** They ask `TimeZones.calendarNamed`, which gives the region for such a word.

**Test.** `sessions.sql`, which `SessionsTest` sends to both servers, and `testing/bugs/sql/changing-abbreviation-counts-days-at-one-offset.sql`, in which two statements differed before.

**Cost.** Not timed. A tester found that `WAT` in Windhoek was right before, and is now an hour off. It was the only such pair among 582, and the fix mends dozens, so it stays.

## Other zone data

**How it showed.** Of 1,093 combinations of a zone and a word, 33 still differ. They look like differences between the two servers' zone data: zones that one of them links to another, `GMT` in Dublin,
`WAT` in Windhoek, `WET` and `WEST` in Luxembourg, and `ChST`. Joda's data, which has the abbreviations, keeps neither the separate histories nor negative daylight saving, so it can't tell these cases.
`testing/bugs/sql/abbreviation-follows-other-zone-data.sql` shows the one in Dublin.

**Options.** Shipping compiled zone files would be a third copy of the rules, and would still match only one way of compiling them: conda-forge's
PostgreSQL has no early histories, and Joda's data has them. So there is no one answer to follow for most of these pairs.

**Fix.** Each zone's words were listed with their offsets from both copies. Where they differ, and the word's default meaning doesn't make up for it, the pair is in
`disputed-abbreviations.txt` and is refused: 33 words, most of them out of use since 1945. `GMT` in Dublin is in daily use, so it follows PostgreSQL instead.
`ChST` was another cause: PostgreSQL looks words up in capitals and never finds it, and now neither does Freshet.

**Test.** `ZoneAbbreviationsTest` asks a server for every word of every zone, in winter and summer, as an offset and as a calendar. It will also tell when newer rules need another pair.
