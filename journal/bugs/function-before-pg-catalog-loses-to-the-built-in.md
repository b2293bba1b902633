# A function lost to a built-in namesake, whatever the search path said

**How it showed.** A model testing clients and roles put a schema before `pg_catalog`, and still got the built-in function. A namesake of an aggregate was never found,
and a `gamma(numeric)` won over PostgreSQL's `gamma(float8)`, which Freshet lacks.

**Cause.** Each kind of call decided for itself, and only plain built-in functions were weighed against the user's.

**Fix.** `FunctionChoice` is asked first for every call. It weighs the user's functions against all of PostgreSQL's overloads, and the search path breaks a tie.
SQL's own forms, such as `TRIM`, always mean the built-in one.

**Test.** "Which function a call means" in `inlining.sql`. **Cost.** None: a stored definition keeps the function that it was made with.
