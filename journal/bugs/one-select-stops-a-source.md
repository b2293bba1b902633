# One SELECT stops a source or a gateway

**How it showed.** `one-select-stops-a-source` and `one-select-stops-a-gateway`: `strpos` on two long strings held a primary's or
a gateway's loop for minutes, past any timeout.

**Cause.** Work is moved off a loop, or cancelled, only where it spends `Effort`, and only patterns and a few numeric functions
did. `String.indexOf` takes the product of the two lengths, and so did `translate` and `btrim`.

**Fix.** Every node of an expression spends a step for each row, and `Arguments` one for each byte that a function reads, before
the function works on it. Searches (`TextSearch`), `translate`, `btrim` and the sets behind `@>` and `&&` take one pass. What
stays quadratic spends as it goes: long numbers, `jsonb` containment and paths, searches under a nondeterministic collation, and
templates.

A search with many more arguments found four more that were quadratic inside a library: Java's lower case of sigmas while a float
is read, `gcd`, `normalize`, and ICU's keys for thousands of marks on one letter. `normalize` now refuses about 16,000 marks in a row,
and a collation divides runs of over 256, which could change the order of such texts.

**Test.** `CostlyArgumentsTest` calls every function, cast and comparison on megabytes that are made to be slow, and cancels it.

**Cost.** An addition for each argument, which was not timed. An open transaction that has scanned a table with a condition on
long values reaches the limit on checking others' commits sooner, and then conflicts with any change to that table.
