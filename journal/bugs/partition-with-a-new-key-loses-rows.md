# A partition's new key was not noticed

**Found by** a model testing PostgreSQL sources (`wrong/partition-with-a-new-key-loses-rows`).

**How it showed.** A partition's own primary key was replaced by one on another column. Rows that shared the old key's value were then missing, and each write to the partition had it copied again.

**Cause.** The catalog's fingerprint left partitions out of `pg_attribute`, since their columns change only with their table's, and used the same list for `pg_index`. A partition's indexes are its own. Replacing a key need not touch `pg_class`, so nothing had the table described again.

**Fix.** The fingerprint has the indexes of every relation that is described. I went through the other catalogs that a description reads, and found no other that the fingerprint lacks for a table's rows.

**Test.** `PostgresEvidenceTest.aPartitionsNewKeyIsNoticed`, and the steps "members get their own keys" and "member gets another key" of `PostgresSequencesTest`.

**Cost.** The query behind each batch reads one more row for each index of a partition. A table that was hit mends itself at the next connection, which describes it anew.
