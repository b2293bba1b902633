# Corners of transactions differ from PostgreSQL (open)

Script: `sql/corners-of-transactions-differ`, which has the first two. Found by a tester who had not written the code, in about 2,500 random scripts that ran on both.

**How they show.**

- Replacing a view so that it no longer reads another, and dropping that other with `CASCADE` in the same transaction, gives `2BP01`.
- `PREPARE ...; BEGIN ISOLATION LEVEL SERIALIZABLE` succeeds, where PostgreSQL gives `25001`.
- In a pipeline, `DISCARD ALL` after `SHOW` succeeds (`25001` there). `DECLARE` outside a block succeeds first and gives `25P01` later, and PostgreSQL does the opposite.
- An empty extended statement in a failed block succeeds (`25P02` there).
- Of two racing `CREATE TABLE IF NOT EXISTS`, one can get `42P07`.
- `COMMIT AND CHAIN` after a failed `BEGIN READ ONLY` stays read-only.

No stored row differed.

**Tried.** Nothing yet.
