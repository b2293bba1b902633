# A child that came just after a look at the catalog was missed

Found by `PostgresSequencesTest`, in sequences 700,004 and 700,006, on a busy machine.

**How it showed.** A table inherited from a followed one for 0.3 s, and was dropped. A subscriber got a frontier within that time, without its row.

**Cause, by reading.** Each batch read the catalog first, and then asked whether a parent had stirred. A child that came between the two was counted as a visit that was already over.
Dropping a child does not stir its parent, so if that happened before the next look, nothing showed it. Release 0.3.0 has the same order. It showed now because a stir had become an alteration, after which the next look comes later.

**Fix.** The parents are asked first. A child that has stirred one is then either in the catalog or gone.

**Test.** `CatalogWatchTest`.

**Cost.** None.
