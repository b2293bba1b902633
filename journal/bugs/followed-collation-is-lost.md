# A followed database's collation is lost

**How it showed.** `upper` gave `éMILE` through a view that also uses `now()`, and in `INSERT ... SELECT`. A `jsonb` field of
`jsonb_to_record` sorted as in C.

**Cause.** A statement has a database's collation if all that it reads agrees. The source `time` and the target of an `INSERT`
counted as databases that disagree. The field was given the declared type, without its database.

**Fix.** Neither counts, and the field has its value's type.

**Test.** `FollowedBindingTest`.
