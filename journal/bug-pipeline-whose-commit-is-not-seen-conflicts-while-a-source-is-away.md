# A pipeline whose COMMIT is not seen conflicts while a source is away

Open. Found by a tester.

**How it showed.** A pipeline of BEGIN, writes and COMMIT gives 40001 while a joined source is away, if a comment precedes the COMMIT or the pipeline is long.

**Cause.** `Rerun.isCommitAhead` matches the first word of a text, and sees only what the inbox has read, which stops at 2 MB. The code reads that way, but no experiment has confirmed it.

**Fix.** None was attempted: the session ran out of time. An untried idea: Skip comments with the lexer, and decide what to do when the inbox is full and holds no Sync.

**Test.** `bugs/promise/pipeline-whose-commit-is-not-seen-conflicts-while-a-source-is-away.py`, listed in `bugs/open.txt`.

**Cost.** None yet.
