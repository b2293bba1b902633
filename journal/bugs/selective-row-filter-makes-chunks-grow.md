# Under a selective row filter, chunks grew without limit

**Found by** a model testing PostgreSQL sources (`promise/selective-row-filter-makes-chunks-block-ddl`, `hang/selective-row-filter-keeps-a-copy-from-ending`).

**How it showed.** One chunk held its table's lock for many seconds. Once one took over a minute, it timed out, and was asked for again at the same size for ever.

**Cause.** A chunk of under 64 kB was taken to cost only its round trips, so the next was eight times as big, however long it had taken.

**Fix.** Time counts for any chunk beyond the size of the first. That alone leaves the same bug after a stretch of pages that cost nothing, such as dead ones: chunks rightly grow there, and the next may be dear. So the server ends a chunk after 2 s, which makes the next an eighth as big. The smallest have no limit, so a slow server still gets through.

**Test.** `CopyJobTest`, and `PostgresWaitsTest.aChunkThatTurnsOutSlowIsEndedAndMadeSmaller`.

**Cost.** Up to 2 s of reading is thrown away each time. No round trip is added.
