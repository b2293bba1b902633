# A session forgot its commits when it changed loops

**How it showed.** A model testing writes and sessions had ten connections draw numbered tickets from a view. Each connection's fifth ticket had its fourth's number.

**Cause.** At its fourth write a session moves to a loop for commits. `Session.movedTo` copied fields by hand, and the new `Transactions` made an empty `OwnCommits`. The simulation never moved a session.

**Fix.** `SessionFacts` holds all that outlives a transaction, and a move passes it whole. Simulated sessions now move between two servers every 50 ms once they are frequent writers or readers. A cancel follows a session that has just moved.
A subscription in a block never asked for the session's commits at all, and now starts no earlier than they.

**Tried.** The first test used `INSERT ... SELECT` from the view, and passed without the fix. It now reads the view in a block, over replicas that lag.

**Test.** `SessionFactsSimulationTest.aViewHasItsCommitsOnEveryLoop` and `soDoesASubscriptionInABlock`. The scripts are [`session-forgets-its-commits-when-it-changes-loops`](../../testing/bugs/wrong/session-forgets-its-commits-when-it-changes-loops.py) and [`subscription-in-a-block-misses-the-sessions-commit`](../../testing/bugs/promise/subscription-in-a-block-misses-the-sessions-commit.py).

**Cost.** None.
