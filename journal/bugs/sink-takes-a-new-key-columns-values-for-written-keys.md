# A sink takes a new key column's values for keys that it wrote

Open. A model testing the sinks' fixes found it.

**How it shows.** A user replaces the key's column of a sink's table by one with a default. The next sink deletes the user's own row.

**Cause.** `WrittenRows` knows the key's column by its name. The fix for `sink-deletes-a-lookalike-once-its-keys-column-is-replaced` doubts the column only if all rows have one value and no index has it.

**Tried.** Nothing since. It is the third loss of this kind, so the column should be known by more than its name and values.

**Test.** The script of this name.
