# Literals weighed nothing

The source's part of `dump-in-one-transaction-kills-the-gateway` and `pipeline-of-long-literals-kills-the-gateway` is the same.

**How it showed.** Statements that spelt out long values ended the primary or the gateway.

**Cause.** A value counted as 16 bytes, in a transaction's history, in a request, and for the 1,024 statements that a primary keeps for each writer.

**Fix.** `Weights` counts literals. A writer's slots hold a megabyte, and no statement of over 32 KB. Steps that repeat one statement send and count it once.

**Test.** `BigStatementsTest.literalsCountTowardAHistoryOnceForEachStatement`.

**Cost.** A walk over each statement's expressions.
