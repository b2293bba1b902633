# A sink stopped at a table with a rule

**Found by** a model testing [the surveys](../sink-surveys.md), which caused it. `testing/bugs/hang/sink-stops-at-a-table-with-a-rule.py`.

**How it showed.** No change arrived in a table with a `DO ALSO` rule.

**Cause.** The digest put each write inside a `WITH`, where PostgreSQL allows no such rule.

**Fix.** For a table with rules, the write is a statement of its own, between two that take the digest.

**Test.** `TableIntegrityTest.writesATableThatHasRules`.

**Cost.** Such a table is sent each change up to three times.
