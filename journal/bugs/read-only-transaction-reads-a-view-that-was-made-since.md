# A read-only transaction read a view that was made after its moment

**How it showed.** One view gave 100 and then 200, after another client had dropped it and made it again. And a view gave its old definition's rows while a new copy of it gave the new one's.
A tester who had not written the code found it, with no fault.

**Cause.** A view's version is found by its frontier. A new view has the transaction's frontier if its sources have had no commit since, and a view of constants always has.
[Tables' names](table-that-is-made-again-is-empty-at-a-transactions-moment.md) were compared with the catalog at the moment, but not views'.

**Fix.** A snapshot also keeps the catalog that arrived with its moment. A view that this lacks gives `40001`, or `42P01` if it has been dropped, which has the statement planned again.
A view that was made while the moment was on its way gives `40001` if it reads a definition that took over after the moment. If nothing has been read yet, a later moment is taken.

**Rejected.** The catalog from before the moment, which tables use, may lack a view that another gateway has just acknowledged. That would refuse reads that are right.

**Test.** Three cases of `DdlAndMomentsSimulationTest`, seen failing without the fix, and `wrong/read-only-transaction-reads-a-view-that-was-made-since`. No test makes a view while the moment is on its way.

**Cost.** A view that is merely new now gives `40001` over quiet sources too, as it did over busy ones and as the manual says. An open transaction may hold one more catalog.
