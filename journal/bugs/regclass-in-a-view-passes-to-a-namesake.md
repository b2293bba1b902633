# A `regclass` literal in a plain view passed to a namesake

**How it showed.** A model testing clients and roles renamed a view that another named in a literal. That one broke, and then meant the next view of the name.

**Cause.** The literal became a look-up by name, which each reader made.

**Fix.** In a plain view or an unquoted body, a literal of `regclass`, `regproc` or `regprocedure` is noted as any other name is (`NamingLiterals`). So it follows a renaming, and keeps its object from being dropped.

**Test.** "Settings, times and names in literals" in `inlining.sql`.

**What remains.** Literals that name an index, a role, a schema or a type, and arrays of names, still go by name. So does a definition of 0.4.0 until it is replaced.
