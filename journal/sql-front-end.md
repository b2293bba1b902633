# The SQL front end

## The problem

The starting design had Apache Calcite parse, validate and decorrelate, with PostgreSQL's rules laid over its types. Two
things had to hold whatever we chose. A query must mean what it means in PostgreSQL. And a client that sends literals
rather than parameters, 40,000 times a second, must not spend cores on parsing.

## Parsers

We gave each parser 51 statements that PostgreSQL 18 parses: awkward but ordinary queries, and the DDL, COPY, SET and
cursor statements that drivers send. (A 52nd turned out to be invalid in PostgreSQL too, and is not counted.) We also
looked at which operator ends up on top in 11 expressions, and timed a seven-column INSERT and a two-column UPDATE of
Lumen's, warm, on one thread of a shared machine.

| | Calcite Babel 1.42 | JSqlParser 5.4 | ours |
| --- | --- | --- | --- |
| Statements accepted | 19 | 38 | 51 |
| `a \|\| b + c` | wrong | wrong | right |
| `a + b::int` | wrong: casts the sum | right | right |
| `a * b ^ c` | wrong | wrong | right |
| `a = b IS NULL` | right | refused | right |
| Parse the INSERT | 76 µs | 39 µs | 1.4 µs |
| Parse the UPDATE | 51 µs | 34 µs | 1.8 µs |
| Parse and bind them | | | 3.2 µs, 9.1 µs |

Babel refused dollar quotes, `interval '1 day 2 hours'`, `AT TIME ZONE`, `DISTINCT ON`, `ON CONFLICT` and COPY.
JSqlParser refused `E'...\'...'`, COPY's options, `BEGIN` with modes and the cursor statements. Refusals could be
patched in a fork of either grammar. The precedence was what decided it: both libraries accept some expressions and build
the wrong tree, which is a wrong answer with no error. At 40,000 commits a second they would also take 1.4 to 3 cores.

The parser is recursive descent with precedence climbing. With no Calcite tree to validate, the binder is ours too. It
binds Lumen's 600 views in 0.9 s from a cold start.

## Decorrelation

The general method takes the distinct outer values that a subquery uses, and pushes that relation down through it
(Neumann and Kemper, "Unnesting Arbitrary Queries"). It always works, but for a plain `EXISTS` it keeps a distinct and a
join that nobody needs, for as long as the view lives. So the binder first tries to lift the correlated conditions out,
through aggregates and top-ks if they are equalities, and falls back only when that fails. `PlanShapeTest` pins the
result for the everyday forms.

Three traps shaped it:

- **Equal is not the same.** The outer values 1.0 and 1.00 are one distinct value, yet `(SELECT x::text)` tells them
  apart. For types with several spellings, the text form is part of the key.
- **Doubling.** Taking the outer values from the plan so far doubles it with each subquery. They come from the plan as
  it was before the first.
- **`NOT IN`.** The textbook anti join on `x = y OR x IS NULL OR y IS NULL` has no key. We write `ANY` as three
  existence tests under three-valued logic, and a filter drops the ones that it can't need.

## What the comparisons with PostgreSQL found

- **Subqueries that are written alike** must count as the same expression. We had guessed that nobody would need it. The
  random comparison hit it within 1,000 seeds, in `string_agg(DISTINCT (SELECT ...) ORDER BY (SELECT ...))`.
- **A literal NULL hides errors.** PostgreSQL folds `x / 0 = NULL` to NULL before it runs anything. We evaluated the
  division, which failed 12 of the first 303,287 sqllogictest queries. We now fold strict operations too.
- **CASE must stay lazy around a subquery.** `CASE WHEN a <> 0 THEN (SELECT ... WHERE id / a > 1) END` failed, because
  the subquery was joined in for every row. When a subquery can fail on outer values, it is now computed only for the
  values of rows that reach it.
- **Lifting can lose a join's key.** When both sides of a join equal the same outer value, lifting both conditions out
  pairs the rows of different outer values, and discards them only later. That is quadratic, and after 50,000 cases a
  correlated `ntile` divided by zero on such a pair. The sides are now also joined to each other.
- **A limit on the plan's depth is not a limit on the dataflow's.** Eleven nested `WITH` queries, each joining the last
  to itself, make a shallow plan. The compiler flattens it to a chain of 2,047 joins, which overflowed the stack of
  every worker that took the view. `CREATE` now measures the chain.

The random comparison agreed almost from its first run, which made us doubt it. So we broke the binder in five ways: no
zero for an empty `count`, no NULL test in `NOT IN`, `=` for `IS NOT DISTINCT FROM`, `place = 2` treated as
`place <= 2`, and no text form in the key. The first four were caught at seeds 156, 39, 29 and 37. The generator never
shows the spelling of such a value, so the fifth is left to `queries.sql`, which caught it.
