# A read failed while another table was copied

Script: `promise/read-fails-while-another-table-is-copied`. Found by the developer, when `PostgresHarmTest.aCopyGivesWayToDdlOnItsTable` failed once on a machine with a load of about 100.

**How it showed.** While 3 million rows were copied beside the stream, reads of an empty table took up to 4 s, and one gave `40001` after 5 s: its source "did not answer".

**Cause.** A copy can make the source's moments come over a second late, and a read's moment then lacks the source. A read tries again for 5 s, and for longer only during a snapshot of the whole source.

**Fix.** It also goes on trying while tables are copied beside the stream.

**Test.** `PostgresHarmTest.aReadWaitsForASourceThatACopyHasSlowed`, which was seen failing without the fix.

**Cost.** If a source goes out of reach during a copy, a read waits until that copy is given up. Reads during a copy are not made faster: the script's longest took 17 s on a busy machine.
