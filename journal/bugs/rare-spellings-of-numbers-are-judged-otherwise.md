# Rare spellings of numbers were judged otherwise

The probe `paths-and-shapes` found it, in 51 of 30,000 answers.

**How it showed.** `pg_input_is_valid` and casts took `1_000` and `0o17` for an `oid`, and refused `0x1f` as a float or a `cidr`, and `-nan`. `circle(point(1, 2))` gave `42846` for `42883`.

**Cause.** PostgreSQL reads those types with the C library, and its integers with its own code. Freshet had one parser for both kinds of whole number, and no hexadecimal floats.
A call that was named like a type was a cast even where no such cast exists.

**Fix.** Changing the parsers would have changed what a stored plan computes while two builds serve it. So they stay, and from cluster version 6 `Spellings` rewrites or refuses a text before they get it:
in literals, parameters, `COPY`, HTTP filters, `pg_input_is_valid` and casts. A cast's plan shows that as a call, so a view that casts text to a float is computed again at the upgrade.

**Test.** The script of this name, and nine lines of `answers.sql`.

**Cost.** One more pass over the text of each such cast. It was not timed.

**Left.** A JSON path's `.double()` and the coordinates of shapes still refuse hexadecimal floats, and `xid` is read as `oid` was.
