# An infinite mean, and two subscripts of an array

**How it showed.** `regr_avgx` of `Infinity` was `NaN`. `a[1][1]` of a `jsonb[]` subscripted the element, where PostgreSQL gives
NULL.

**Cause.** The mean came from exact sums, in which an infinity is `NaN`. Subscripts were applied one at a time.

**Fix.** The mean is `avg`. Subscripts that follow each other are an array's dimensions.

**Test.** Lines of `answers.sql`.

**Failed attempts.** The first fix took any number of subscripts. PostgreSQL's regression queries showed that it refuses a seventh.
