# How values are represented and expressions run

## The problem

Every change passes through filters, joins and sums, in batches of anything from one row to thousands, and every result
must be PostgreSQL's to the last digit. Three of PostgreSQL's habits work against a compact, fast engine:

- `numeric` is unbounded, and remembers its scale: 1.0 and 1.00 are equal but print differently. Intervals, floats,
  `char(n)` and `jsonb` also have equal values with different forms.
- The scale of a sum is the largest among the rows that are *now* in it, so a retraction can lower it.
- An expression can fail on one row, and a view must recover when that row is mended.

## Measurements

`EvaluatorBenchmark` (in `expr`'s tests; run its `main`), median of 9 rounds, one thread of a 32-core machine that was
busy with other work (load average 50), JDK 25. All cases run in turn in one JVM, so call sites are megamorphic, as they
are in a worker. The figures in the text below come from single runs at a load of 20, where the same code
was about a third faster. Nanoseconds a row:

| Expression | Batch of 1,024 | Batch of 1 |
| --- | --- | --- |
| timestamp > timestamp | 3.1 | 31 |
| text <> constant | 8.0 | 32 |
| both, with AND | 12.3 | 81 |
| CASE on the first | 9.0 | 62 |
| integer + integer | 6.9 | 46 |
| integer * integer | 7.2 | 53 |
| integer / constant | 7.0 | 53 |
| numeric - numeric, words | 8.0 | 52 |
| numeric - numeric, bytes | 69.5 | 92 |
| numeric / numeric | 137.1 | 199 |
| timestamp + interval | 17.6 | 53 |
| extract(hour) | 46.6 | 82 |
| IN, 3 constants | 4.3 | 25 |
| IN, 500 constants | 5.5 | 21 |

## Decisions

**A numeric is one word when it fits**: 59 bits of digits and 5 of scale, and bytes otherwise. The two rows for
`numeric - numeric` are the two options, since the bytes path is what `BigDecimal` everywhere would cost. Taking the
scale from the column's type would save five bits, but only `numeric(p, s)` has one, and no computed column does. Each
(digits, scale) has exactly one encoding, so rows can still be compared as bytes.

**Equal values keep their own forms, and keys are computed.** Normalising on input would print 1.50 as 1.5. So joins and
groups hash `Exprs.key(value)`, which is the value itself for most types.

**Errors are values.** A failing row holds an ERROR, which an untaken branch ignores. `CASE` and `AND` then need no
selection vectors, and the planner may reorder conditions. The price is that a branch which any row takes is computed for
all of them.

**Two forms of function.** The long tail is a lambda from a cursor to one short-lived object, so most functions are one
line. Functions from words to a word also have a primitive loop. The first version of that loop went through the vectors'
accessors, inside the general loop: `integer + integer` took 7.1 ns. Giving it a loop of its own over the bare arrays
made that 4.5 ns. What remains over a comparison is the call through an interface.

**Sums are integers in buckets**, by scale for numerics and by exponent for floats, each with a count. An emptied bucket
disappears, which lowers the scale, and `NaN` and the infinities are buckets too, so they can be retracted.

**`jsonb` is its normalised text.** Output is a copy, and `->` is one scan, because a part of normalised text is
normalised. Comparing and editing parse the whole value. We haven't measured this against a binary tree format.

**Regular expressions first used RE2/J** (`regular-expressions.md` says why no longer). `java.util.regex` takes the first alternative where PostgreSQL takes the longest, can
run for exponential time, and can overflow the stack on one worker but not on its standby.

## Wrong guesses

- We expected `timestamp + interval` to need a kernel of its own. Read in place through the cursor, it is cheap enough.
- We first hashed `IN` lists from four constants on. At three, comparing took 9.6 ns and hashing takes 2.9 ns.
- One parser for all dates was too slow for loading, at about 2,000 ns a value. ISO spellings get their own, at about 40.
- Java's shortest float is not always PostgreSQL's: for 1e23 PostgreSQL prints 9.999999999999999e+22, because it
  refuses digits that lie exactly halfway between two floats.
- Lists of spellings all passed while the parsers were still too lenient. Damaging those spellings at random showed that
  `12:30 am05` was read as a time in a POSIX zone called "am". Random dates found `age` adding a month when the days
  left over filled the earlier month exactly.
