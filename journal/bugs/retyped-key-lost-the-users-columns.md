# A key that got another type lost the user's columns in a sink's table

**Found by** a model testing the sinks.

**How it showed.** A key of text, with uuids in capitals, became a `uuid` upstream. The sink deleted every row and inserted it under its new spelling, without the user's notes. A `timestamp` that was converted in another time zone put each note on the next hour's row.

**Cause.** The sink left a column of text alone, since that holds every value. More widely, it took its own cast for the migration's, which it never sees.

**Fix.** A key of text is cast too. And since this is the second loss of its kind, the load now checks the result: if a key's type has changed, the table holds anything of the user's, and some row would be deleted, the sink waits for `ADOPT`.
Changes among integers and numerics, or among strings, are exempt.

**Tests.** `UsersRowsTest.aKeyThatGetsAnotherTypeKeepsTheUsersColumns`, and `lost/text-key-that-becomes-a-uuid-loses-the-users-columns`.

**Cost.** A row that is really deleted beside such a migration makes the sink wait too.
