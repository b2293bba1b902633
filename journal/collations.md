# Collations, and what a type carries

Followed text was compared as bytes. In an `en_US.UTF-8` database, which is what most users have, `min(name)` and `ILIKE` gave other
answers than PostgreSQL, in silence. A view is computed on many machines and must give the same rows on each.

## glibc's order

| option | result |
| --- | --- |
| ICU for libc locales too | Not built. The orders differ in punctuation and spaces, which real names have. |
| `strxfrm_l` through the foreign-function API | Not built. Every node would need the locale and the same glibc; the development machine had only `C` and `C.utf8`. And `strxfrm` is not what PostgreSQL sorts by. |
| tables read from `localedef`'s output, and our own comparison | Chosen. 46 KB a table, and 12 tables serve the 36 locales that were compiled. |

The guess was that ISO 14651's four levels would be the whole of it. `strcoll` has two habits of its own at a level that is read backwards:
it skips the last but one element of a run, and it counts a run from before any ignored elements. With the first alone, the check at
`CREATE SOURCE` passed, and so did 5,000 random strings for each locale. 50,000 found the second, in strings with soft hyphens or
characters that the table lacks. With both, 50,000 agree.

## ICU

- ICU4J's `compare` puts `Aß` after `åß`. Its own sort keys, and ICU4C, put it before. Versions 78.3 and 79.1 both do. The check against the
  server found it. Strings beyond ASCII are now compared by their keys.
- Versions differ. Characters that the server's Unicode lacks are rewritten to private ones, which sort as unassigned ones do, and that is exact.
  What is left are characters that moved: 12 ideographs between ICU 78 and 79; and between 72 and 79, too many ideographs to list, and some numerals.
- Refusing the whole collation for that would refuse nearly every real server. Ignoring it would be wrong in silence. So the characters outside
  the longest run that both agree on are disputed, and a sort key that holds one is an error. It costs a range scan of an index.
- Not tried: shipping an older ICU4J beside the new one, at 15 MB each, or a table of the old order of ideographs.

## The cost of the check

Sorting all 170,000 characters took an ICU server 0.2 s, and a glibc one 19 to 31 s, since `strcoll` searches a list for each rare character.
Under glibc one in 128 of those is tried now, and the whole check takes 0.4 s. Our own side first took 3 s for ICU. That was not ICU, but a list
that grew by one element at a time.

## Where the meaning lives

The collation, an enum's labels and a currency are part of `SqlType`. Every operator already got its order and its keys from the type, so
joins, windows, top-k and indexes needed no change, and `C` text takes the paths that it took. One rewrite was unsound: from `a = b` and `a < 'x'`
it concluded `b < 'x'`, under another collation.

An enum's value is its label, not its place, so adding a label rewrites no row.

The time zone is not in a column's type, or two sessions' views could never share a scan. It is put on the operands of just those casts and
calls that depend on it. A plan for UTC is exactly what it was.

The default collation is `C`, but `ORDER BY doc ->> 'name'` upstream uses the database's. So a statement that reads only one kind of database takes
that default, at the price of being bound twice: which tables it reads is known only after the first time.

## What the random queries found

The differential generator, run with ICU columns beside `C` ones, agreed in 11,936 cases. With an ICU default and a disputed character it failed 8 of
the first 300: a subquery with `ORDER BY` and `LIMIT` lost its checked sort key. The hand-written queries had all kept the sorted column in their results. After the
fix, 14,917 cases agreed.

On 300,000 rows of 12 letters, on a busy machine, `ORDER BY name OFFSET 299999` took 0.5 to 0.9 s under `C`, 2.3 to 3.2 s under glibc and 3.2 to 3.9 s under ICU.
The gateway compares the strings each time. Making each row's key once would be faster, and would take ten times the memory.

## Digits after letters

Two queries once differed from PostgreSQL under an ICU collation that reorders digits. On 300 random short strings under
`en-u-kr-latn-digit`, Freshet's `ORDER BY` was PostgreSQL's, and `<` differed for thousands of pairs. PostgreSQL 18.6 contradicts itself there:
in 19 places of its own sorted result, its `<` says that a string is less than the one before it. Nothing was changed.
`ServerCollationsTest` holds that collation to the server's `ORDER BY`.
