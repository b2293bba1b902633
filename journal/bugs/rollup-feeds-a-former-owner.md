# A rollup feeds an owner who has lost its table

Script: `security/rollup-feeds-an-owner-who-has-lost-its-table`. A model using the product by its manual found it.

**How it showed.** A role that had lost a table and all rights to it still read the values of rows written afterwards, in a rollup that it had made.

**Cause.** Ownership of the input was checked only at the making. From then on a rollup was an ordinary table.

**Fix.** A rollup is withheld as a materialized view is: while its owner may not read its input, or the input is a withheld rollup, only superusers can use it or the views over it.
Writes are refused too, since an `UPDATE` tells how many rows it met, and a total at its type's limit would keep rows from expiring. It goes on counting, so nothing is lost while rights are sorted out.

| option | why not |
| --- | --- |
| The rollup passes on with its table, as an index does | It misses a role that owned the table as a member of a group and leaves that, and the grants that the former owner gave itself. Stored rollups would need converting. |
| Refuse to change the table's owner | The same holes, and it breaks a statement that works. |

**Cost.** A rollup that was given to a role with no right to its table is now closed, until that role is granted `SELECT`.

**Test.** `RollupsTest.onlyWhileItsOwnerMayReadItsTableIsItOfUse`.
