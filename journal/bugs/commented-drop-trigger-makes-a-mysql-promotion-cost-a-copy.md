# A commented `DROP TRIGGER` makes a MySQL promotion cost a copy

Script: `promise/commented-drop-trigger-makes-a-mysql-promotion-cost-a-copy`. Found by a model testing the fixes.

**How it showed.** `DROP TRIGGER IF EXISTS` of no trigger came after a `--` comment, and inside `/*!50032 ... */`. After each, a sound replica's promotion cost a snapshot. After the bare statement it cost none.

**Cause.** `Event.isVoid` knows the statement by a pattern of its own, which takes every `/* */` for a comment and knows no other kind. `Tokens` knows them all.

**Fix.** None yet.
