# An untyped parameter before `BETWEEN` gave a false error

**How it showed.** A model testing clients got `42846` from `$1 BETWEEN since AND $2`.

**Cause.** The operand was bound once, so the second comparison inferred another type than the first had settled.

**Fix.** Each comparison takes its parameters with the types that they have by then.

**Test.** `PREPARE within` in `inlining.sql`. **Cost.** None.
