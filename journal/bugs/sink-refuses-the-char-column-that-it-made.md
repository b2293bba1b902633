# A sink refused the char column that it had made

**Found by** a model testing the sinks. `testing/bugs/promise/sink-refuses-the-char-column-that-it-made.py`.

**How it showed.** For `max()` of a `char(2)`, the sink made a `character(1)`, and refused it.

**Cause.** The type has no length, and was written as `character`, which PostgreSQL reads as a length of one.

**Fix.** It is written and compared as `bpchar`, in arrays too. A table that fails its own check is no longer left behind. The other name with a hidden length, `bit`, is kept as text.

**Test.** `TableIntegrityTest.makesAColumnForCharactersOfAnyLength`, which failed before.

**Cost.** None.
