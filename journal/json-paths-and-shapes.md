# JSON paths and shapes

A dispatch team asked for `jsonb_path_*`, `pg_input_is_valid`, points in fences, and angles in degrees. A view must equal PostgreSQL's answer, so the work
was in finding where the obvious implementation differs.

## Shapes

**Not a geometry library.** JTS and `java.awt.geom` are exact or robust. PostgreSQL compares within a millionth in most places, but not in
`box @> point` or `circle @> point`, and a truck on a fence must be on the same side in both. So the tests are our own, with its tolerance and its order of
operations. `ShapesTest` draws shapes from a 5 by 5 grid, blurred by about the tolerance, and compares every bit.

What the first version got wrong, of 12,000 distances: 62, all because the closing edge of a polygon ran from the last corner to the first. In the other
direction all agree. One of those differed in the seventh digit, so this was not only rounding. Containment and overlap agreed at once.
`StrictMath` differs from the C library in the last place at a twelfth of a turn, so a circle becomes a polygon by a table.

**Followed columns stay text.** Released folders hold a followed `point` as the server's text, and clients are told that it is text. Making the kind complete
would silently have changed both, since capture asks `SqlType.ofOid`. The options were a new copy of every such table at the upgrade, or reading the text
where it is used. The second costs a parse for each use and changes nothing that is stored, so it was taken (`SqlType.computedAs`).

## JSON paths

No library has PostgreSQL's dialect, with its lax and strict modes and its errors that become unknown. Items flow to a sink one at a time, because
`@?` in lax mode must stop before a later item's error, and `silent` keeps the items that came before one.

`JsonPathsTest` runs 20,000 random paths over random documents. The first version differed in 31. Those that were read had one cause: where errors are suppressed,
`.**` forgets an error that the container itself gave. That is now copied.

A path is stored as its normalised text, and each call site keeps the last one parsed. That text adds brackets to a chain of operators, so it is parsed again on input, or a path
could be accepted that no worker can run.

**Refused rather than guessed:** the `id` of `.keyvalue()` below the root, which is an offset in PostgreSQL's storage; and text that starts like a date but
isn't ISO 8601. Calling that a misfit would have dropped rows from a filter in silence.

## `pg_input_is_valid`

Only a data error makes it false. Text that Freshet can't judge, such as `today`, stays a refusal.
