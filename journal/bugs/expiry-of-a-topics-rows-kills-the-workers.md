# Expiry of a topic's rows killed the workers

Script: `crash/expiry-of-a-topics-rows-kills-the-workers`. Found by a model testing the changes, with a control that passes.

**How it showed.** One of two rows of a Kafka append table expired. The holder and the standby of a view that read one of its three columns both ended with "a bundle has gained 1 rows".

**Cause.** A bundle that shrinks to one row is stored as a plain row. `EntryFilter.cut` nulled that row's unread values and left the old bundle whole, so `Projector.addDifference` did not find the row in it.
0.5.0 nulled only rows of over 200 bytes, and ends likewise with those. Since `b756f4bba` it takes any row.

**Fix.** A change is pushed whole if either of its sides is a bundle. Nulling values inside bundles would also do, and would save bytes, but takes each apart at the replica.

**Tests.** `EntryFilterTest` compares what a reader gets from cut and from whole entries, for random columns of plain rows, narrow rows and bundles. The script is `crash/expiry-of-a-topics-rows-kills-the-workers.py`.

**Cost.** None.
