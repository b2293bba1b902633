# A declared enum fails once another source is dropped

**How it showed.** A tester of `48ddd869` had two sources with one enum, and a statement about the second that psycopg had prepared. After `DROP SOURCE` of the first, each execution gave `0A000`.
An enum with no labels gives that from the start. Release 0.2.0 answers both.

**Cause**, by reading. The OID resolves to the first source's enum. `DeclaredEnums.latest` finds no heir of it, and throws before `Preparer.current` reaches its fallback.

**Fix.** None was tried: it was found too late to run all the checks again. Using that fallback when `latest` throws looks enough. `48ddd869` stays, since it ends wrong answers and this is a refusal.

**Test.** `bugs/promise/declared-enum-fails-after-another-source-is-dropped.py`, which is expected to fail.
