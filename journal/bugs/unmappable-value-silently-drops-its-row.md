# A followed value that can't be held gave wrong rows

**How it showed.** A tester of clients and connectors put an array of two dimensions, a byte that is not UTF-8, or a text of 17 MB in a followed table. Views that filtered, joined, grouped or sorted by that column
lost the row or merged it with others, at a current frontier. A window that was ordered by it stopped its view. `SELECT *` broke the connection. Release 0.2.0 has all of it.

**Cause.** Such a value is stored as an `ERROR`, but the compiler takes a scan's columns for sound, so keys got no guard and filters raised to nobody.
The gateway passed a table's rows on unchecked if the query changed no column, and the encoder then failed in the middle of a message.

**Fix.** A sentry beside the scan raises each such value to the views, or the query, whose rows its column helps to decide, also through other views (`Sentries`). A window passes over a row whose order it lacks.
The gateway checks the rows that it passes on from a followed table.

I did not mark the columns as able to fail, which would be exact. A filter that may fail can't be a shared lookup, so over PostgreSQL each of Lumen's rows would have been tested once for every region.

**A bug that this caused.** Another tester found that views also failed for a row that they leave out if they only passed the column through a recursion, an aggregate or a window function
(`view-fails-for-an-unheld-value-in-a-row-that-it-leaves-out`). `DecidingColumns` now counts those only where their result decides something. A column that is in a group's key only because the table's key is still counts.

**Test.** `PostgresTablesTest.aValueThatCannotBeHeldFailsWhatItsColumnDecides`. The scripts are `unmappable-value-silently-drops-its-row` and `select-star-over-an-unmappable-value-breaks-the-connection`.

**Cost.** A view that filters, joins, groups or sorts by the column now fails for any row of the table that has such a value, as the manual says. It used to be right if another condition left that row out.
Each change to a followed table has one more pass over those columns' tags. That was not timed.
