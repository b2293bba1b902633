# A block kept the moment of a read-only savepoint

**How it showed.** A `READ COMMITTED` block was read-only inside a savepoint, and read a view there. After the `RELEASE` it still read views at that moment, and committed a value that another client had already seen replaced.
A tester who had not written the code found it, with no fault.

**Cause.** `Transaction` kept its snapshot once it had one, also when its modes no longer called for it. The definitions of views stayed at that moment too.

**Fix.** The snapshot is closed whenever the modes change to ones that aren't repeatable, which covers `RELEASE` and `ROLLBACK TO`. A later `SET TRANSACTION READ ONLY` takes a new moment. No attempt failed.

**Test.** `DdlAndMomentsSimulationTest.aMomentEndsWithTheSavepointThatWasReadOnly`, seen failing without the fix, and `wrong/block-keeps-the-moment-of-a-read-only-savepoint`.

**Cost.** None.
