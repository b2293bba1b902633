# An array of followed boxes had no text

**Found by** a model testing followed types, [with the cast of `xml`](xml-cast-to-text-loses-its-declaration.md). It first had commas, and was then refused. `promise/array-of-followed-boxes-has-no-text` shows the refusal.

**Cause.** Freshet keeps only whether a type has another delimiter than the comma, and not which.

**Fix.** `DelimitedArrays` knows those of `box`, `geometry` and `geography`. The last two are from the install script of PostGIS 3.3.2, and were tested on a stand-in. None of their values needs quotes, so the text is
made with `array_to_string`, which every release can compute. It serves casts, `concat`, `format` and the quoting functions.

**Weighed and dropped.** Storing the delimiter would change those columns' types at the upgrade. Sending it to clients would break them: they are told that the value is a `text[]`, and parse it by commas.

**Test.** Two queries of `PostgresTypesTest`.

**Cost.** None. The text of any other such type's array is still refused.
