# A table that was made again was missing meanwhile

Also `table-that-is-made-again-is-missing-in-a-block`. Both were left over from [the fences](write-to-recreated-table-is-lost.md).

**How it showed.** A write that waited while one transaction dropped its table and made it again got `42P01`, which no client tries again. One that raced with `DROP COLUMN` could get `42703`. Nothing was committed.

**Cause.** The source refuses an old plan, where such a write used to be acknowledged and lost. It can't know whether the names now stand for something else, and its error went to the client as it was.

**Fix.** At first only a lone statement was planned again. Now the gateway turns every such refusal into `40001` if it has, or can get, a newer catalog than the transaction began with. A transaction that the gateway can
run again is, and then fails only if the name is really gone. The source used to do this for columns itself. That is gone: a lone `INSERT ... SELECT` took it for a plain conflict, and tried the same plan for ever.

**Tests.** `DdlAndWritesSimulationTest.aBlockThatDdlOvertakesIsAConflict` and `aStatementThatWaitsForDdlIsNotToldThatItsNamesAreMissing`. One case of `FencesTest` now expects the source's own `42703`.

**Cost.** A block whose table was dropped for good gets `40001`, and `42P01` at its next try. A gateway that is cut off from the controller still gives the source's error.
