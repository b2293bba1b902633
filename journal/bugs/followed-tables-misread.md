# Followed tables are misread

**How it showed.** `followed-tables-misread` and `identity-index-of-another-collation-is-taken-for-a-key`: `COPY parent TO` had
its children's rows, a scalar subquery multiplied rows, and `"en-x-icu"` conflicted with `"en-x-icu"`. `array_agg` of an `int[][]`
quoted its elements.

**Cause.** `COPY` was a plain `SELECT`. A replica identity was taken for a key under the columns' own equality, though its index
may have another collation. A server's collation carries its library's version, so it was not equal to the built-in one. An array
of several dimensions is only text here.

**Fix.** `COPY` reads partitions but no children. `UniqueKey` trusts a followed key only where equality is that of bytes. Of two
collations with one name, the server's is taken. An array of such arrays is refused, as one of any other arrays is.

**Test.** `FollowedBindingTest`.

**Cost.** A scalar subquery by a followed key of type `citext`, `numeric` without a scale or the like counts its rows.
