# A view's error quoted a value of a hidden table

No script. Found by a model reading the manual, which gave it as a caveat.

**How it showed.** A role with `SELECT` on a sum got `invalid input syntax for type integer: "secret"`. In PostgreSQL only whoever refreshes a materialized view sees such an error.

**Cause.** Only the rows in the detail were kept from such a role, and not the message.

**Fix.** The message is replaced, and the SQLSTATE kept, unless the role may read all that the view is made of, or the rows at fault. A few errors never quote anything, such as a division by zero, and stay.

**Test.** `RightsSimulationTest.aViewsErrorQuotesNoValueOfAHiddenTable`.

**Cost.** Such a role learns less of why a view fails. A plain view's errors are as in PostgreSQL.
