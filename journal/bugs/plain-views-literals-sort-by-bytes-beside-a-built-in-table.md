# A plain view's literals sorted by bytes beside a built-in table

**Found by** a model testing SQL beside PostgreSQL. It has no script.

**How it showed.** A plain view that reads nothing had a followed database's collation beside one of its tables, and `C` once a built-in table was joined too.

**Cause.** It was bound for all its reader's sources, which then had no default in common.

**Fix.** It is bound for the followed ones.

**Not taken.** Giving the statement's own literals that default too. By reading, `coalesce` of a built-in column and a literal would then lose `C`.

**Test.** `FollowedMeaningsTest.aPlainViewOfLiteralsFollowsTheDatabaseBesideABuiltInTableToo`. **Cost.** None was measured.
